package io.starling.cluster.links;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The messages that wait for one link. Urgent ones leave at once. The others leave in pieces as their {@link Window}
 * allows, and the flows of one precedence take turns. The receiver's receipts open the windows.
 *
 * @param <M> an encoded message
 */
public final class SendQueue<M> {
    /** A flow with this much waiting has not heeded its backlog, and loses it. */
    private static final long MOST_FLOW_BYTES = 32 << 20;
    /** The same, while memory is short. */
    private static final long ASSURED_FLOW_BYTES = 256 << 10;
    /** A rough cost of a waiting message's objects, so that tiny ones cannot queue by the million. */
    private static final int OVERHEAD_BYTES = 256;

    private static final int LEAST_PIECE_BYTES = 4 << 10;
    private static final int RECEIPTS_PER_WINDOW = 4;

    /** Live messages may have so many more in flight while the link shows no queue. On a narrow one they would be a long queue. */
    private static final int TRUSTED_BYTES = 24 << 10;

    public interface Wire<M> {
        /** Carries some bytes of a message. With its last ones the message belongs to the wire. */
        void carry(Flow flow, M message, int offset, int bytes);

        /** Asks for a receipt, which the receiver gives once it has all that was carried before. It also learns whether live messages are late here. */
        void ask(boolean late);

        /** Has {@link SendQueue#pump} called again after this long. */
        void wakeAfter(long nanos);

        void discard(M message);
    }

    private record Waiting<M>(M message, int bytes) {}

    private record Ask(long nanos, long liveBytes, long repairBytes, boolean light) {}

    private final Wire<M> wire;
    private final FullLinks node;
    private final String peer;
    private final Map<Flow, Line> lines = new LinkedHashMap<>();
    private final ArrayDeque<Line> urgent = new ArrayDeque<>(1);
    private final Level live = new Level(new Window(2 * LEAST_PIECE_BYTES, TimeUnit.MILLISECONDS.toNanos(25)));
    private final Level repair = new Level(new Window(12 << 10, TimeUnit.MILLISECONDS.toNanos(6)));
    private final RoundTrip roundTrip = new RoundTrip();
    private final ArrayDeque<Ask> asks = new ArrayDeque<>(1);
    private int trustedBytes = TRUSTED_BYTES;
    private long deliveredNanos;
    private int swampedSlots;
    private long heldBytes;
    private boolean full;
    private boolean late;
    private long restNanos;
    private long restFromNanos;

    public SendQueue(Wire<M> wire, FullLinks node, String peer) {
        this.node = node;
        this.peer = peer;
        this.wire = wire;
    }

    /** A slot's bit in a set of slots. */
    public static int bitOf(int slot) {
        return 1 << Math.min(slot, Integer.SIZE - 1);
    }

    /** Queues a message that its flow has counted. Returns how many had to be given up, which should be none. */
    public int add(Flow flow, M message, int bytes, BooleanSupplier shortOfMemory) {
        Line line = lines.get(flow);
        if (line == null) {
            line = new Line(flow);
            lines.put(flow, line);
        }
        boolean overflows =
                line.held >= ASSURED_FLOW_BYTES && (line.held >= MOST_FLOW_BYTES || shortOfMemory.getAsBoolean());
        if (line.messages.isEmpty()) {
            turnsOf(flow).add(line);
        }
        line.add(message, bytes);
        // A message that has begun to leave must end, or the receiver would misread the next.
        return overflows ? line.giveUp(line.offset > 0 ? 1 : 0) : 0;
    }

    /** Gives the wire all that may leave now. */
    public void pump(long nowNanos) {
        for (Line line = urgent.poll(); line != null; line = urgent.poll()) {
            while (!line.messages.isEmpty()) {
                line.carry(Integer.MAX_VALUE);
            }
        }
        boolean calm = !full && !roundTrip.isLate();
        setFull(live.pump(roundTrip.unloadedNanos(), 0, trustedBytes, calm, nowNanos), nowNanos);
        if (!isResting(nowNanos)) {
            // If all of a rest counted, the window would grow to make up for it.
            repair.pump(roundTrip.leastNanos() + restNanos / 2, roundTrip.queuedNanos(), 0, false, nowNanos);
        }
    }

    public void onReceipt(Receipt receipt, long nowNanos) {
        swampedSlots = receipt.swampedSlots();
        for (int i = 0; i < receipt.answered() && !asks.isEmpty(); i++) {
            Ask ask = asks.remove();
            roundTrip.add(nowNanos - ask.nanos, ask.light, nowNanos);
            live.onDelivered(ask.liveBytes, nowNanos);
            repair.onDelivered(ask.repairBytes, nowNanos);
            boolean queued = roundTrip.showsQueue(ask.nanos);
            trust(ask.liveBytes, queued, nowNanos);
            if (queued && ask.liveBytes > 0) {
                late = true;
                node.onLate(nowNanos);
            }
            if (ask.repairBytes > 0 && !isResting(nowNanos)) {
                rest(receipt.pressed() || node.isPressed(nowNanos), nowNanos);
            }
        }
    }

    /**
     * A narrow link delivers piece by piece. Bytes that arrive late but all at once have waited for a thread at either end, and
     * a smaller window would only starve a node that is short of CPU.
     */
    private void trust(long deliveredBytes, boolean queued, long nowNanos) {
        long next;
        if (!roundTrip.isLate()) {
            next = Math.max(
                    trustedBytes - deliveredBytes / 8, Math.min(TRUSTED_BYTES, trustedBytes + deliveredBytes / 8));
        } else if (nowNanos - deliveredNanos < RoundTrip.LATE_NANOS / 12) {
            next = trustedBytes + 2 * deliveredBytes;
        } else {
            next = queued ? trustedBytes / 2 : trustedBytes;
        }
        trustedBytes = (int) Math.min(Flows.MOST_MAIL_BYTES, next);
        deliveredNanos = nowNanos;
    }

    /**
     * A network that is fair to each connection shows repair no queue while it crowds out the live messages of others. So
     * repair also rests for most of the time in which either node says that those are late.
     */
    private void rest(boolean needed, long nowNanos) {
        restNanos = needed ? FullLinks.PRESSED_NANOS : 0;
        restFromNanos = nowNanos;
        if (needed) {
            wire.wakeAfter(restNanos);
        }
    }

    private boolean isResting(long nowNanos) {
        return restNanos > 0 && nowNanos - restFromNanos < restNanos;
    }

    /** Asks for a receipt. By itself that finds out whether a connection that is being waited for still exists. */
    public void ask(long nowNanos) {
        boolean light = live.flyingBytes < live.window.leastBytes;
        asks.add(new Ask(nowNanos, live.unaskedBytes, repair.unaskedBytes, light));
        live.unaskedBytes = 0;
        repair.unaskedBytes = 0;
        wire.ask(late);
        late = false;
    }

    public boolean awaitsReceipt() {
        return !asks.isEmpty();
    }

    /** The connection is gone. Drops what waits, and tells all who used it. The queue is of no use afterwards. */
    public void fail(long nowNanos) {
        setFull(false, nowNanos);
        lines.values().forEach(line -> line.giveUp(0));
    }

    /** The memory that the waiting messages take. */
    public long heldBytes() {
        return heldBytes;
    }

    private void setFull(boolean next, long nowNanos) {
        if (full != next) {
            full = next;
            node.onChange(peer, next, nowNanos);
        }
    }

    private ArrayDeque<Line> turnsOf(Flow flow) {
        return switch (flow.precedence()) {
            case URGENT -> urgent;
            case LIVE, REPEAT -> live.turns;
            case REPAIR -> repair.turns;
        };
    }

    /** The messages of one flow. */
    private final class Line {
        final Flow flow;
        final ArrayDeque<Waiting<M>> messages = new ArrayDeque<>(2);
        /** How much of the first message has left. */
        int offset;

        long held;

        Line(Flow flow) {
            this.flow = flow;
        }

        void add(M message, int bytes) {
            messages.add(new Waiting<>(message, bytes));
            hold((long) bytes + OVERHEAD_BYTES);
        }

        int carry(long mostBytes) {
            Waiting<M> first = messages.element();
            int start = offset;
            int bytes = (int) Math.min(first.bytes - start, mostBytes);
            offset += bytes;
            if (offset == first.bytes) {
                offset = 0;
                messages.remove();
                hold(-(long) first.bytes - OVERHEAD_BYTES);
            }
            wire.carry(flow, first.message, start, bytes);
            flow.onGone(bytes);
            return bytes;
        }

        int giveUp(int kept) {
            flow.onLoss();
            int count = messages.size() - kept;
            while (messages.size() > kept) {
                Waiting<M> last = messages.removeLast();
                hold(-(long) last.bytes - OVERHEAD_BYTES);
                wire.discard(last.message);
                flow.onGone((long) last.bytes - (messages.isEmpty() ? offset : 0));
            }
            if (kept == 0) {
                offset = 0;
                turnsOf(flow).remove(this);
            }
            return count;
        }

        private void hold(long bytes) {
            held += bytes;
            heldBytes += bytes;
        }
    }

    /** The flows of one precedence. */
    private final class Level {
        final ArrayDeque<Line> turns = new ArrayDeque<>(2);
        final Window window;
        long flyingBytes;
        long unaskedBytes;

        Level(Window window) {
            this.window = window;
        }

        /**
         * Returns whether something is left waiting for the window. A receipt costs both ends more than a message does, so
         * a calm link asks for few. What it has put off asking for has most likely arrived, and takes no room.
         */
        boolean pump(long roundTripNanos, long queuedNanos, int moreBytes, boolean calm, long nowNanos) {
            if (turns.isEmpty()) {
                return false;
            }
            long mostBytes = moreBytes + window.bytes(roundTripNanos, queuedNanos, nowNanos);
            long leastAskBytes = (Math.min(TRUSTED_BYTES, moreBytes) + (long) window.leastBytes) / 2;
            long putOffBytes = Math.max(0, unaskedBytes - leastAskBytes);
            leastAskBytes = calm ? Math.max(leastAskBytes, (mostBytes - moreBytes) / 2) : leastAskBytes;
            mostBytes += putOffBytes;
            for (int passedOver = 0; passedOver < turns.size() && flyingBytes < mostBytes; ) {
                // A small first piece shows how long the link takes without this sender's own queue.
                long askBytes = full && flyingBytes == 0
                        ? LEAST_PIECE_BYTES
                        : Math.max(leastAskBytes, mostBytes / RECEIPTS_PER_WINDOW);
                Line line = turns.remove();
                if ((swampedSlots & bitOf(line.flow.to().slot())) != 0) {
                    passedOver++;
                } else {
                    passedOver = 0;
                    line.flow.onWindow(mostBytes);
                    int bytes = line.carry(Math.max(LEAST_PIECE_BYTES, Math.min(askBytes, mostBytes - flyingBytes)));
                    flyingBytes += bytes;
                    unaskedBytes += bytes;
                }
                if (!line.messages.isEmpty()) {
                    turns.add(line);
                }
                if (unaskedBytes >= askBytes) {
                    ask(nowNanos);
                }
            }
            if (unaskedBytes >= (flyingBytes < mostBytes ? leastAskBytes : 1)) {
                ask(nowNanos);
            }
            return !turns.isEmpty() && flyingBytes >= mostBytes;
        }

        void onDelivered(long bytes, long nowNanos) {
            if (bytes > 0) {
                flyingBytes -= bytes;
                window.onDelivered(bytes, nowNanos);
            }
        }
    }
}
