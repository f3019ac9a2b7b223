package io.starling.server.api.guard;

import io.starling.cluster.env.NodeRoom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that all callers together may make a node hold. Safe for any thread.
 *
 * <p>When they are short, whoever holds them pays. First to go are the callers who keep the node waiting. Then new calls
 * are refused, while older ones may take a little more. Beyond that, the largest goes.
 */
public final class Budget {
    public static final long NOT_WAITING = Long.MAX_VALUE;

    /** A call is new for this long, and its caller may keep the node waiting for as long. */
    public static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int SMALL_ANSWER_BYTES = 16 << 10;

    /** To end a call that holds less would free nothing worth having. */
    private static final int LEAST_EVICTED_BYTES = 4 << 10;

    private static final long SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A call that can be ended to free its bytes. */
    public interface Holder {
        /** Since when its bytes have waited for the caller to read or to send, or {@link #NOT_WAITING}. */
        long waitingSince();

        /** Its account is closed already. Called without any lock. */
        void evict(String reason);
    }

    private record Candidate(Account account, Holder holder, long bytes) {}

    private final String what;
    private final long limitBytes;
    private final LongSupplier clock;
    private final Executor evictor;
    private final DoubleConsumer evictions;
    private final AtomicLong usedBytes = new AtomicLong();
    private final Set<Account> evictable = ConcurrentHashMap.newKeySet();
    private @Nullable Budget whole;
    private @Nullable NodeRoom room;
    private volatile long searchedNanos;

    /** @param what completes "the limit of 10 bytes of ..." */
    public Budget(String what, long limitBytes, LongSupplier clock, Executor evictor, DoubleConsumer evictions) {
        this.what = what;
        this.limitBytes = limitBytes;
        this.clock = clock;
        this.evictor = evictor;
        this.evictions = evictions;
        searchedNanos = clock.getAsLong();
    }

    /** One whose calls are refused, and never evicted. */
    public Budget(String what, long limitBytes) {
        this(what, limitBytes, () -> 0, Runnable::run, unused -> {});
    }

    /**
     * A part of it with a limit of its own, for holders who must not crowd the others out. They pay for its shortage among
     * themselves, and the largest goes rather than the newest.
     */
    public Budget part(int oneIn) {
        var part = new Budget(what, limitBytes / oneIn, clock, evictor, evictions);
        part.whole = this;
        return part;
    }

    /** From now on it charges the node's account too, and has a quarter of its limit while that is short. */
    public void drawOn(NodeRoom ofNode) {
        room = ofNode;
    }

    private long limitNow() {
        if (whole != null) {
            return (long) ((double) limitBytes / whole.limitBytes * whole.limitNow());
        }
        return room != null && room.isShort() ? limitBytes / 4 : limitBytes;
    }

    private long charge(long bytes) {
        if (whole != null) {
            whole.charge(bytes);
        } else if (room != null) {
            room.charge(bytes);
        }
        return usedBytes.addAndGet(bytes);
    }

    public Account open() {
        return new Account(null);
    }

    public Account open(Holder holder) {
        return new Account(holder);
    }

    /** The share of the limit that is in use. */
    public double fullness() {
        return (double) usedBytes.get() / limitBytes;
    }

    private boolean makeRoom(Account asker) {
        long nowNanos = clock.getAsLong();
        long limit = limitNow();
        if (nowNanos - searchedNanos >= SEARCH_NANOS) {
            searchedNanos = nowNanos;
            evictDownTo(limit / 2, nowNanos - GRACE_NANOS, "it kept the node waiting");
        }
        if (asker.holder == null || (whole == null && nowNanos - asker.openedNanos < GRACE_NANOS)) {
            return usedBytes.get() <= limit;
        }
        if (usedBytes.get() > limit + limit / 8) {
            evictDownTo(limit, NOT_WAITING, "it held the most");
        }
        return !asker.evicted;
    }

    /** Takes the largest first, of those that have waited since this time or longer. */
    private synchronized void evictDownTo(long mostBytes, long sinceNanos, String why) {
        List<Candidate> candidates = new ArrayList<>();
        for (Account account : evictable) {
            Holder holder = account.holder;
            if (holder != null && account.heldBytes >= LEAST_EVICTED_BYTES && holder.waitingSince() <= sinceNanos) {
                candidates.add(new Candidate(account, holder, account.heldBytes));
            }
        }
        candidates.sort(Comparator.comparingLong(Candidate::bytes).reversed());
        int count = 0;
        for (; count < candidates.size() && usedBytes.get() > mostBytes; count++) {
            candidates.get(count).account.evicted = true;
            candidates.get(count).account.close();
        }
        if (count > 0) {
            List<Candidate> evicted = candidates.subList(0, count);
            String reason = refusal() + ". This call was ended since " + why;
            evictions.accept(count);
            evictor.execute(() -> evicted.forEach(candidate -> candidate.holder.evict(reason)));
        }
    }

    private String refusal() {
        return "this node is at its limit of " + limitNow() + " bytes of " + what;
    }

    /** One call's share. Closing it gives everything back, so no path out of a call can leak. */
    public final class Account {
        private final @Nullable Holder holder;
        private final long openedNanos = clock.getAsLong();
        private volatile long heldBytes;
        private volatile boolean evicted;
        private boolean listed;
        private boolean closed;

        private Account(@Nullable Holder holder) {
            this.holder = holder;
        }

        /** Takes the bytes if there is room for them. */
        public boolean take(long bytes) {
            if (add(bytes)) {
                return true;
            }
            give(bytes);
            return false;
        }

        /** Counts bytes that are held already, and tells whether they fit. */
        public boolean add(long bytes) {
            long used;
            synchronized (this) {
                if (closed) {
                    return !evicted || bytes <= 0;
                }
                heldBytes += bytes;
                used = charge(bytes);
                if (!listed && holder != null && heldBytes >= LEAST_EVICTED_BYTES) {
                    listed = evictable.add(this);
                }
            }
            return bytes <= 0 || used <= limitNow() / 4 * 3 || makeRoom(this);
        }

        /** Counts an answer that may wait for a slow reader. A small one fits even when others have used up the room. */
        public boolean addAnswer(long bytes) {
            return bytes <= SMALL_ANSWER_BYTES || take(bytes);
        }

        public void give(long bytes) {
            add(-bytes);
        }

        public synchronized void close() {
            give(heldBytes);
            closed = true;
            if (listed) {
                evictable.remove(this);
            }
        }

        /** The clock of {@link Holder#waitingSince}. */
        public long nanos() {
            return clock.getAsLong();
        }

        /** Words for a caller whose bytes did not fit. */
        public String refusal() {
            return Budget.this.refusal();
        }
    }
}
