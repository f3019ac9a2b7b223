package io.starling.server.api.guard;

import io.starling.cluster.env.NodeRoom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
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
 *
 * <p>A call that is ended still holds its bytes, so they count against the others until it has let go and closed its account.
 */
public final class Budget {
    public static final long NOT_WAITING = Long.MAX_VALUE;

    /** A call is new for this long, and its caller may keep the node waiting for as long. */
    public static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int SMALL_ANSWER_BYTES = 16 << 10;

    /** To end a call that holds less would free nothing worth having. */
    private static final int LEAST_EVICTED_BYTES = 4 << 10;

    private static final long SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A call that was ended has this long to tell its caller why, while its bytes are needed. */
    static final long PARTING_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Most let go within this. Whoever has asked for their room is not refused for so short a wait. */
    static final long LETTING_GO_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A call that can be ended to free its bytes. */
    public interface Holder {
        /** Since when its bytes have waited for the caller to read or to send, or {@link #NOT_WAITING}. */
        long waitingSince();

        /** It should drop what it holds, and then close its account. Called without any lock. */
        void evict(String reason);

        /** It was evicted long ago, and must not wait for its caller any longer. */
        default void cutOff() {}
    }

    /** What several calls hold together. */
    private static final class Common {
        final Account account;
        int holders;

        Common(Account account) {
            this.account = account;
        }
    }

    private record Candidate(Account account, long bytes) {}

    private final String what;
    private final long limitBytes;
    private final LongSupplier clock;
    private final Executor evictor;
    private final DoubleConsumer evictions;
    private final AtomicLong usedBytes = new AtomicLong();

    /** The part of those that evicted calls have yet to give back. */
    private final AtomicLong partingBytes = new AtomicLong();

    private final IdentityHashMap<Object, Common> commons = new IdentityHashMap<>();
    private final Set<Account> evictable = ConcurrentHashMap.newKeySet();
    private @Nullable Budget whole;
    private @Nullable NodeRoom room;
    private volatile long searchedNanos;

    /** Since when there have been parting bytes without a break. */
    private volatile long partingSinceNanos;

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

    private void countParting(long bytes) {
        if (whole != null) {
            whole.countParting(bytes);
        }
        if (partingBytes.get() == 0) {
            partingSinceNanos = clock.getAsLong();
        }
        partingBytes.addAndGet(bytes);
    }

    /** What counts against a call that asks for more. */
    private long takenBytes(long nowNanos) {
        return nowNanos - partingSinceNanos < LETTING_GO_NANOS ? stayingBytes() : usedBytes.get();
    }

    private long stayingBytes() {
        return usedBytes.get() - partingBytes.get();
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

    private boolean makeRoom(Account asker, boolean asNew) {
        long nowNanos = clock.getAsLong();
        long limit = limitNow();
        if (nowNanos - searchedNanos >= SEARCH_NANOS) {
            searchedNanos = nowNanos;
            evictDownTo(limit / 2, nowNanos - GRACE_NANOS, "it kept the node waiting");
            cutOffLingerers(nowNanos);
        }
        if (asNew || asker.holder == null || (whole == null && nowNanos - asker.openedNanos < GRACE_NANOS)) {
            return takenBytes(nowNanos) <= limit;
        }
        if (stayingBytes() > limit + limit / 8) {
            evictDownTo(limit, NOT_WAITING, "it held the most");
        }
        // The room of those who are parting is not free yet, so only the modest may grow into it.
        if (takenBytes(nowNanos) > limit + limit / 4
                && asker.heldBytes > Math.max(LEAST_EVICTED_BYTES, limit / Math.max(1, evictable.size()))) {
            evict(List.of(asker), "it held more than its share");
        }
        return !asker.evicted;
    }

    /** Takes the largest first, of those that have waited since this time or longer. */
    private synchronized void evictDownTo(long mostBytes, long sinceNanos, String why) {
        List<Candidate> candidates = new ArrayList<>();
        for (Account account : evictable) {
            Holder holder = account.holder;
            if (holder != null
                    && !account.evicted
                    && account.heldBytes >= LEAST_EVICTED_BYTES
                    && holder.waitingSince() <= sinceNanos) {
                candidates.add(new Candidate(account, account.heldBytes));
            }
        }
        candidates.sort(Comparator.comparingLong(Candidate::bytes).reversed());
        List<Account> chosen = new ArrayList<>();
        long excessBytes = stayingBytes() - mostBytes;
        for (int i = 0; i < candidates.size() && excessBytes > 0; i++) {
            chosen.add(candidates.get(i).account);
            excessBytes -= candidates.get(i).bytes;
        }
        evict(chosen, why);
    }

    private void evict(List<Account> accounts, String why) {
        List<Holder> holders = new ArrayList<>();
        for (Account account : accounts) {
            if (account.holder != null && account.markEvicted()) {
                holders.add(account.holder);
            }
        }
        if (!holders.isEmpty()) {
            String reason = refusal() + ". This call was ended since " + why;
            evictions.accept(holders.size());
            evictor.execute(() -> holders.forEach(holder -> holder.evict(reason)));
        }
    }

    private void cutOffLingerers(long nowNanos) {
        for (Account account : evictable) {
            if (account.holder != null && account.evicted && nowNanos - account.evictedNanos > PARTING_NANOS) {
                account.evictedNanos = nowNanos;
                evictor.execute(account.holder::cutOff);
            }
        }
    }

    private boolean join(Object thing, long bytes) {
        Common common;
        boolean first;
        synchronized (commons) {
            common = commons.computeIfAbsent(thing, unused -> new Common(open()));
            first = common.holders++ == 0;
        }
        return !first || common.account.add(bytes);
    }

    private void leave(Object thing) {
        Common common;
        synchronized (commons) {
            common = Objects.requireNonNull(commons.get(thing));
            if (--common.holders > 0) {
                return;
            }
            commons.remove(thing);
        }
        common.account.close();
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
        private volatile long evictedNanos;
        private int pins;
        private boolean closing;
        private @Nullable Object shared;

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
            return add(bytes, false);
        }

        private boolean add(long bytes, boolean asNew) {
            long used;
            synchronized (this) {
                if (closed) {
                    return !evicted || bytes <= 0;
                }
                heldBytes += bytes;
                used = charge(bytes);
                if (evicted) {
                    countParting(bytes);
                    return bytes <= 0;
                }
                if (!listed && holder != null && heldBytes >= LEAST_EVICTED_BYTES) {
                    listed = evictable.add(this);
                }
            }
            return bytes <= 0 || used <= limitNow() / 4 * 3 || makeRoom(this, asNew);
        }

        /**
         * Counts an answer that may wait for a slow reader. A small one fits even when others have used up the room.
         * A large one is new work, however old its call, so no answer that has begun is ended for it.
         */
        public boolean addAnswer(long bytes) {
            if (bytes <= SMALL_ANSWER_BYTES || add(bytes, true)) {
                return true;
            }
            give(bytes);
            return false;
        }

        /** The same for the one answer of a call that other calls may have too. It counts once, until the last of them closes. */
        public boolean shareAnswer(Object answer, long bytes) {
            if (bytes <= SMALL_ANSWER_BYTES) {
                return true;
            }
            boolean fits = join(answer, bytes);
            synchronized (this) {
                if (fits && !closed) {
                    shared = answer;
                    return true;
                }
            }
            leave(answer);
            return fits;
        }

        public void give(long bytes) {
            add(-bytes);
        }

        /** A thread begins to work on what the call holds. Until it {@link #unpin}s, closing gives nothing back. */
        public synchronized void pin() {
            pins++;
        }

        public synchronized void unpin() {
            if (--pins == 0 && closing) {
                close();
            }
        }

        private synchronized boolean markEvicted() {
            if (evicted || closed) {
                return false;
            }
            evictedNanos = clock.getAsLong();
            evicted = true;
            countParting(heldBytes);
            return true;
        }

        /** Only for who has dropped all that the call held, apart from what a pinning thread has. */
        public synchronized void close() {
            closing = true;
            if (pins > 0) {
                return;
            }
            give(heldBytes);
            closed = true;
            if (shared != null) {
                leave(shared);
                shared = null;
            }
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
