package io.starling.cluster.tickets;

import io.starling.cluster.cuts.ClusterClock;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Silences;
import io.starling.cluster.port.Door;
import io.starling.cluster.port.Intake;
import io.starling.cluster.wire.CutNotice;
import io.starling.cluster.wire.SpaceWord;
import io.starling.cluster.wire.Word;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Makes a node's word. Two actors share it, so that the word still leaves if one is stuck. Any thread may call it. */
public final class Voice {
    private static final long BUSY_GAP_NANOS = Silences.WORD_NANOS - 3 * Herald.PERIOD_NANOS / 2;

    public final ClusterClock clock = new ClusterClock();
    public final TicketBook book;

    private final Env env;
    private volatile Keeper keeper = (spaces, then) -> then.run();
    private volatile long heirOf;
    private volatile boolean closing;
    private volatile Optional<Door> door = Optional.empty();
    private volatile boolean shut;
    private volatile Intake intake;
    private volatile Runnable onCalled = () -> {};
    private volatile Runnable onAllFound = () -> {};
    private volatile long echoedUntilNanos;
    private final AtomicLong heardNanos;

    /** Keeps the tickets of a process that stops cleanly for the node's next one. Any thread may call it. */
    public interface Keeper {
        void keep(List<SpaceWord> spaces, Runnable then);
    }

    public Voice(Env env) {
        this.env = env;
        book = new TicketBook(env);
        intake = env::nanos;
        echoedUntilNanos = env.nanos();
        heardNanos = new AtomicLong(env.nanos());
    }

    public void attach(Intake next) {
        intake = next;
        next.whenCalled(() -> onCalled.run());
    }

    public void attach(Door next) {
        door = Optional.of(next);
    }

    Optional<Door> door() {
        return door;
    }

    /** Whether every write that has reached the port has had its ticket, and no other can come. A word under way ends first. */
    synchronized void setShut(boolean next) {
        shut = next;
    }

    boolean isShut() {
        return shut;
    }

    /** Takes too the incarnation whose tickets the book has got from that keeper, or 0. */
    public void attach(Keeper next, long predecessor) {
        keeper = next;
        heirOf = predecessor;
    }

    /** No ticket may be open, and none may follow. */
    void bequeath(Runnable then) {
        keeper.keep(word(env.nanos()).getSpacesList(), then);
    }

    /** As {@link Intake#whenCalled}, for whichever is attached. */
    void whenCalled(Runnable task) {
        onCalled = task;
    }

    void whenAllFound(Runnable task) {
        onAllFound = task;
    }

    /** The ledger has all the failed writes, so the last word may make results stale for nothing. */
    void onAllFound() {
        onAllFound.run();
    }

    /** Any thread may call it. */
    public void onClosing() {
        closing = true;
    }

    /** Whether the node has begun to close its port. */
    public boolean isClosing() {
        return closing || shut;
    }

    public Intake intake() {
        return intake;
    }

    /** Takes an earlier answer of {@link Intake#handedNanos}. Words are made one at a time, so their times give their order. */
    public synchronized Word word(long handedNanos) {
        long now = env.nanos();
        Word.Builder word = Word.newBuilder()
                .setNode(env.self().node())
                .setIncarnation(env.incarnation())
                .setHeirOf(heirOf)
                .setLast(shut && book.outlastsSilence())
                .setSaidNanos(now)
                .setSaidTime(clock.micros(now))
                .setAgeNanos(Math.max(0, now - handedNanos))
                .setOpenAgeNanos(Math.max(0, now - handedNanos - intake().allowanceNanos()));
        book.describe(word);
        return word.build();
    }

    /** The beat that answers this cut is echoed by the next. */
    public void onNotice(CutNotice notice) {
        clock.onTold(Math.max(notice.getSnapshot(), notice.getClear().getTime()), env.nanos());
        if (notice.hasAskedNanos()) {
            onHeard(notice.getAskedNanos());
            // With writes under way cuts come in every round, and the leader must hear of a stall before it seals the
            // log.
            boolean busy = book.hasChangedSince(env.nanos() - BUSY_GAP_NANOS);
            long gapNanos = Math.min(2 * notice.getClear().getPeriodNanos(), busy ? BUSY_GAP_NANOS : Long.MAX_VALUE);
            echoedUntilNanos = notice.getAskedNanos() + gapNanos + Herald.PERIOD_NANOS;
        }
    }

    /** A leader has a word that was made at this time or later. */
    void onHeard(long saidNanos) {
        heardNanos.updateAndGet(before -> saidNanos - before > 0 ? saidNanos : before);
    }

    long heardNanos() {
        return heardNanos.get();
    }

    /** Until then the beats are known to get the word to the leader in time. */
    long echoedUntilNanos() {
        return echoedUntilNanos;
    }
}
