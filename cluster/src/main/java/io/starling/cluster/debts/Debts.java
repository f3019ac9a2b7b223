package io.starling.cluster.debts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Debt;
import io.starling.cluster.wire.DebtMessage;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One node's debts. It hands those that are due to the leader, oldest first and a limited number at a time. */
public final class Debts {
    /** A retry has this long to apply. The rest of the promised 500 ms is for the audit and the way to the subscribers. */
    public static final long GRACE_NANOS = MILLISECONDS.toNanos(400);

    /** A sender who has not tried again for this long has given the write up. */
    public static final long GIVEN_UP_NANOS = SECONDS.toNanos(10);

    static final long AUDIT_NANOS = MILLISECONDS.toNanos(500) - GRACE_NANOS;
    private static final long TICK_NANOS = MILLISECONDS.toNanos(10);

    /**
     * Debts share a connection with the node's beats, and the writes may have failed since its links lose large packets or
     * are narrow. So they go in single small packets, with pauses between.
     */
    private static final int PACKET_BYTES = 800;

    private static final long PACKET_NANOS = MILLISECONDS.toNanos(1);

    /** A message may be lost. */
    private static final long RESEND_NANOS = MILLISECONDS.toNanos(250);

    /** One unpaid debt makes results stale, and the links may be full. So only a few go again, and more as those are gone. */
    private static final int RESENT_AT_FIRST = 8;

    private static final int MOST_WAITING_BYTES = 2 << 20;
    private static final int MOST_HANDED_BYTES = 64 << 10;
    private static final int OVERHEAD_BYTES = 100;

    /** A write, as a packed row. */
    public record Owed(int shard, ByteString row) {
        /** Stands for a write that is late, but that this node cannot name. */
        public static final Owed UNNAMED = new Owed(0, ByteString.EMPTY);

        /** The same for one that still waits for a slow cluster, and for one that its sender has dropped. */
        public static final Owed HELD = new Owed(1, ByteString.EMPTY);

        public static final Owed DROPPED = new Owed(2, ByteString.EMPTY);
    }

    private record Entry(long token, Owed owed, long dueNanos, long lapseNanos) {
        int bytes() {
            return OVERHEAD_BYTES + owed.row.size();
        }

        Debt.Builder at(long nowNanos) {
            return Debt.newBuilder()
                    .setToken(token)
                    .setShard(owed.shard)
                    .setRow(owed.row)
                    .setLeftNanos(lapseNanos - nowNanos)
                    .setLeavesRoom(owed.equals(Owed.DROPPED))
                    .setBelated(nowNanos - dueNanos > AUDIT_NANOS);
        }
    }

    private final Env env;
    private final WayToLeader way;

    // Guarded by this.
    private final PriorityQueue<Entry> waiting =
            new PriorityQueue<>((one, other) -> Long.signum(one.dueNanos - other.dueNanos));
    private long lastToken;
    private int waitingBytes;
    private boolean droppedAny;
    private long staleUntilNanos;
    private boolean ticking;

    // Only the actor's thread changes these.
    private final Map<Long, Entry> handed = new LinkedHashMap<>();
    private final Set<Entry> unsent = new LinkedHashSet<>();

    /** Those that have never been sent to the present leader. */
    private final Set<Entry> untold = new LinkedHashSet<>();

    /** Those that the leader may have missed, newest last. */
    private final ArrayDeque<Entry> doubted = new ArrayDeque<>();

    private volatile int handedCount;
    private long resendNanos;
    private long receiptNanos;

    /** @param peers nodes through which to try when the leader does not answer */
    public Debts(Env env, Supplier<Set<String>> peers) {
        this.env = env;
        way = new WayToLeader(env, peers);
        receiptNanos = env.nanos();
        lastToken = env.incarnation();
        resendNanos = env.nanos();
        staleUntilNanos = env.nanos();
    }

    /** Whether a shortage here makes results stale until this time, whatever else is added. Any thread may ask. */
    public synchronized boolean isStaleUntil(long nanos) {
        return staleUntilNanos - nanos >= 0;
    }

    /** Any thread may ask. */
    public synchronized int count() {
        return waiting.size() + handedCount;
    }

    /**
     * Any thread may call it.
     *
     * @param dueNanos from when results are stale without these writes
     * @param lapseNanos from when nobody waits for them any longer
     */
    public synchronized void add(List<Owed> writes, long dueNanos, long lapseNanos) {
        for (Owed owed : writes) {
            var entry = new Entry(++lastToken, owed, dueNanos, lapseNanos);
            waiting.add(entry);
            waitingBytes += entry.bytes();
            if (owed.row.isEmpty() && !owed.equals(Owed.DROPPED) && !isStaleUntil(lapseNanos)) {
                staleUntilNanos = lapseNanos;
            }
        }
        while (waitingBytes > MOST_WAITING_BYTES) {
            takeOldest();
            droppedAny = true;
        }
        if (!ticking && !writes.isEmpty()) {
            ticking = true;
            env.execute(this::tick);
        }
    }

    /** No write of this unnamed kind is late any more. If that word is lost, its debts lapse as usual. */
    public void withdraw(Owed kind) {
        synchronized (this) {
            int before = waiting.size();
            waiting.removeIf(entry -> entry.owed.equals(kind));
            waitingBytes -= OVERHEAD_BYTES * (before - waiting.size());
        }
        List<Long> tokens = handed.values().stream()
                .filter(entry -> entry.owed.equals(kind))
                .map(Entry::token)
                .toList();
        tokens.forEach(handed::remove);
        send(DebtMessage.newBuilder().addAllPaid(tokens));
    }

    /** That node leads now, or has been elected again. */
    public void onLeader(String node) {
        way.onLeader(node);
        unsent.addAll(handed.values());
        untold.addAll(unsent);
        resendNanos = env.nanos();
        handOver();
    }

    /** Takes the leader's findings, and passes on what goes between the leader and a node that cannot reach it. */
    public void onMessage(Address from, DebtMessage message) {
        String debtor = message.getDebtor();
        if (debtor.isEmpty() || debtor.equals(env.self().node())) {
            resendNanos = way.onAnswer(from) ? env.nanos() : resendNanos;
            receiptNanos = message.getPaidCount() > 0 ? env.nanos() : receiptNanos;
            message.getPaidList().forEach(handed::remove);
            resend(Sieve.ASKS_PER_PAYMENT * message.getPaidCount());
        } else {
            way.passOn(from, message);
        }
    }

    private void resend(int count) {
        for (int left = count; left > 0 && !doubted.isEmpty(); ) {
            Entry entry = doubted.removeLast();
            left -= handed.containsKey(entry.token) && unsent.add(entry) ? 1 : 0;
        }
    }

    private void tick() {
        handOver();
        if (goesOnTicking()) {
            env.schedule(unsent.isEmpty() ? TICK_NANOS : packetNanos(), this::tick);
        }
    }

    /** While receipts come, the link has room, and results may be waiting only for the rest of the debts. */
    private long packetNanos() {
        return env.nanos() - receiptNanos < TICK_NANOS ? PACKET_NANOS / 2 : PACKET_NANOS;
    }

    private synchronized boolean goesOnTicking() {
        ticking = !waiting.isEmpty() || !handed.isEmpty();
        return ticking;
    }

    private void handOver() {
        long now = env.nanos();
        var message = DebtMessage.newBuilder();
        int before = handed.size();
        handed.values().removeIf(entry -> now - entry.lapseNanos >= 0);
        resend(before - handed.size());
        if (now - resendNanos >= 0) {
            resendNanos = now + RESEND_NANOS;
            doubted.clear();
            doubted.addAll(handed.values());
            resend(RESENT_AT_FIRST);
            if (takeDroppedAny()) { // Nobody will check those, so they must not pass for paid.
                message.addDebts(
                        Debt.newBuilder().setToken(env.random().nextLong()).setLeftNanos(2 * RESEND_NANOS));
            }
        }
        takeDue(now);
        handedCount = handed.size();
        int bytes = 0;
        for (Iterator<Entry> next = unsent.iterator(); next.hasNext() && bytes < PACKET_BYTES; next.remove()) {
            Entry entry = next.next();
            untold.remove(entry);
            if (handed.containsKey(entry.token)) {
                Debt debt = entry.at(now).build();
                message.addDebts(debt);
                bytes += debt.getSerializedSize();
            }
        }
        if (message.getDebtsCount() > 0) {
            send(message);
        }
        way.review(RESEND_NANOS);
        if (way.isSearching() && !handed.isEmpty() && unsent.isEmpty()) { // No leader may be there to audit them.
            env.send(
                    new Address(env.self().node(), Address.QUERIES),
                    Envelope.newBuilder()
                            .setDebts(DebtMessage.getDefaultInstance())
                            .build());
        }
    }

    private void send(DebtMessage.Builder message) {
        way.send(message.setBacklogNanos(backlogNanos(env.nanos())));
    }

    private synchronized long backlogNanos(long nowNanos) {
        return Stream.concat(untold.stream().filter(entry -> handed.containsKey(entry.token)), waiting.stream())
                .filter(entry -> nowNanos - entry.dueNanos >= 0)
                .mapToLong(entry -> entry.lapseNanos - nowNanos)
                .reduce(0, Math::max);
    }

    private synchronized boolean takeDroppedAny() {
        boolean any = droppedAny;
        droppedAny = false;
        return any;
    }

    private synchronized void takeDue(long nowNanos) {
        int bytes = handed.values().stream().mapToInt(Entry::bytes).sum();
        while (bytes < MOST_HANDED_BYTES && !waiting.isEmpty() && nowNanos - waiting.element().dueNanos >= 0) {
            Entry entry = takeOldest();
            if (nowNanos - entry.lapseNanos < 0) {
                handed.put(entry.token, entry);
                unsent.add(entry);
                untold.add(entry);
                bytes += entry.bytes();
            }
        }
    }

    private Entry takeOldest() {
        Entry entry = waiting.remove();
        waitingBytes -= entry.bytes();
        return entry;
    }
}
