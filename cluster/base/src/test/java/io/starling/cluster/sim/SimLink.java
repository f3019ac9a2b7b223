package io.starling.cluster.sim;

import io.starling.cluster.env.Address;
import io.starling.cluster.links.Flow;
import io.starling.cluster.links.FullLinks;
import io.starling.cluster.links.Receipt;
import io.starling.cluster.links.SendQueue;
import java.util.LinkedHashMap;
import java.util.Map;

/** What a node's transport does for one actor's messages to another. It lasts until its connection fails. */
final class SimLink implements SendQueue.Wire<SimLink.Letter> {
    private static final long REDIAL_NANOS = World.millis(100);

    record Letter(int bytes, Runnable arrive) {}

    private final SimEnv sender;
    private final Address to;
    private final SimNode receiver;
    private final Network.Connection connection;
    private final SendQueue<Letter> queue;
    /** Those that have lost a message, and the bytes that they will think are waiting until they hear of it. */
    private final Map<Flow, Long> losers = new LinkedHashMap<>();

    private long swallowedBytes;
    private boolean doomed;
    private boolean failed;

    SimLink(SimEnv sender, Address to, Network.Connection connection) {
        this.sender = sender;
        this.to = to;
        this.connection = connection;
        receiver = sender.world.node(to.node());
        queue = new SendQueue<>(this, sender.process.fullLinks, to.node());
        receiver.inbound.add(this);
    }

    boolean hasFailed() {
        return failed;
    }

    void send(Flow flow, int bytes, Runnable arrive) {
        if (connection.loses(bytes)) {
            lose(flow, bytes);
        } else {
            sender.world.network().givenUp += queue.add(flow, new Letter(bytes, arrive), bytes, () -> false);
            queue.pump(sender.nanos());
            if (!receiver.up()) {
                probe();
            }
        }
    }

    /** A dead connection still takes a window's worth. */
    void lose(Flow flow, long bytes) {
        long swallowed = Math.min(bytes, (64 << 10) - swallowedBytes);
        swallowedBytes += swallowed;
        flow.onGone(swallowed);
        losers.merge(flow, bytes - swallowed, Long::sum);
        doom();
    }

    @Override
    public void carry(Flow flow, Letter letter, int offset, int bytes) {
        connection.send(bytes, () -> {
            if (!receiver.up()) {
                doom();
                return;
            }
            SimNode.Incarnation process = receiver.running();
            process.fullLinks.onHeard(sender.self().node(), process.originNanos + sender.world.nanos());
            if (offset + bytes == letter.bytes) {
                letter.arrive.run();
            }
        });
    }

    @Override
    public void wakeAfter(long nanos) {
        sender.process.after(nanos, () -> queue.pump(sender.nanos()));
    }

    @Override
    public void ask(boolean late) {
        connection.afterAll(() -> {
            if (receiver.up()) {
                receiver.running().run(() -> giveReceipt(1, late));
            } else {
                doom();
            }
        });
    }

    private void giveReceipt(int answered, boolean late) {
        FullLinks links = receiver.running().fullLinks;
        long nowNanos = receiver.running().originNanos + sender.world.nanos();
        if (late) {
            links.onLate(nowNanos);
        }
        SimEnv actor = receiver.running().actors.get(to.slot());
        boolean swamped = actor != null && actor.holdsBack(() -> giveReceipt(0, false));
        var receipt = new Receipt(answered, swamped ? SendQueue.bitOf(to.slot()) : 0, links.isPressed(nowNanos));
        connection.answer(() -> sender.process.run(() -> {
            if (!failed) {
                queue.onReceipt(receipt, sender.nanos());
                queue.pump(sender.nanos());
            }
        }));
    }

    @Override
    public void discard(Letter letter) {}

    /** The receiver has vanished without a word, which only a sender that waits for it finds out. */
    void probe() {
        if (queue.heldBytes() > 0) {
            doom();
        }
    }

    void reset() {
        connection.answer(() -> sender.process.run(this::fail));
    }

    private void doom() {
        if (!doomed) {
            doomed = true;
            long deadlineNanos = sender.world.nanos() + Network.GIVE_UP_NANOS;
            sender.process.after(
                    receiver.up() && !isSilent() ? World.millis(5) : REDIAL_NANOS, () -> failBy(deadlineNanos));
        }
    }

    private boolean isSilent() {
        return connection.isSilent() || receiver.isPowerless();
    }

    private void failBy(long deadlineNanos) {
        if (isSilent() && sender.world.nanos() < deadlineNanos) {
            sender.process.after(REDIAL_NANOS, () -> failBy(deadlineNanos));
        } else {
            fail();
        }
    }

    private void fail() {
        if (!failed) {
            failed = true;
            receiver.inbound.remove(this);
            queue.fail(sender.nanos());
            losers.forEach((flow, bytes) -> {
                flow.onLoss();
                flow.onGone(bytes);
            });
        }
    }
}
