package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.memory.NodeMemory;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.NodeRecord;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the leader has heard from the newest process of one name. */
public final class Contact implements Cloneable {
    /** About a second of steps under load. */
    private static final long NEAR_STEPS = 50;

    /** As long as a node may be silent. */
    private static final long STALLED_NANOS = MILLISECONDS.toNanos(600);

    /** Two quick restarts may be an operator's. So many are a loop. */
    static final int LOOP_LIVES = 3;

    private static final @Nullable CopyReport[] NO_COPIES = new CopyReport[Shards.COUNT];

    /** By shard. A clone shares it, so each heartbeat replaces it. */
    private @Nullable CopyReport[] copies = NO_COPIES;

    private Heartbeat beat = Heartbeat.getDefaultInstance();
    private long heardNanos;
    /** When any process of this name last stored what it was sent, as far as this leader knows. */
    private long storedNanos;

    /** Since when this process has been storing. */
    private long storingNanos;

    /** How many processes have ended since one last stored for as long as a node may be silent. */
    private int endedLives;

    private long steadyNanos;

    private boolean answered;
    private long answeredNanos;
    private long roundTripNanos;
    private long lastingTripNanos;
    private long leastTripNanos;
    private long spanNanos;

    /** Whether the poll that was sent at this time, with a view, may still be on its way. */
    private boolean awaitsView;

    private long viewSentNanos;

    long pollNanos;

    Contact(long pollNanos) {
        this.pollNanos = pollNanos;
        heardNanos = pollNanos;
        storedNanos = pollNanos;
        steadyNanos = pollNanos;
        spanNanos = pollNanos;
    }

    @Override
    protected Contact clone() {
        try {
            return (Contact) super.clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    void onHeartbeat(Heartbeat next, boolean ofThisTerm, long nowNanos) {
        awaitsView &= next.getNode().getPeer().equals(node().getPeer())
                && (!ofThisTerm || next.getPolledNanos() - viewSentNanos < 0);
        countLives(next, nowNanos);
        beat = next;
        heardNanos = nowNanos;
        storedNanos = waitsForDisk() ? storedNanos : nowNanos;
        if (ofThisTerm && (!answered || next.getPolledNanos() - answeredNanos > 0)) {
            answered = true;
            answeredNanos = next.getPolledNanos();

            roundTripNanos = nowNanos - answeredNanos;
            noteTrip(nowNanos);
        }
        copies = next.getLedger().getCopiesCount() == 0 ? NO_COPIES : new CopyReport[Shards.COUNT];
        next.getLedger().getCopiesList().forEach(copy -> copies[copy.getShard()] = copy);
    }

    /** Each span ends with a poll that was sent within it, so the late answers after a pause make no lasting trip. */
    private void noteTrip(long nowNanos) {
        leastTripNanos = Math.min(leastTripNanos, roundTripNanos);
        lastingTripNanos = Math.min(lastingTripNanos, roundTripNanos);
        if (answeredNanos - spanNanos > 0) {
            lastingTripNanos = leastTripNanos;
            leastTripNanos = roundTripNanos;
            spanNanos = nowNanos;
        }
    }

    private void countLives(Heartbeat next, long nowNanos) {
        boolean reborn = beat.hasNode() && !next.getNode().getPeer().equals(node().getPeer());
        endedLives += reborn ? 1 : 0;
        if (reborn || waitsForDisk()) {
            storingNanos = nowNanos;
        } else if (nowNanos - storingNanos > Health.LOST_NANOS) {
            endedLives = 0;
            steadyNanos = nowNanos;
        }
    }

    /** Whether it has had nothing but short lives for as long as a node may be silent. Its duties then go to others. */
    public boolean keepsCrashing() {
        return endedLives >= LOOP_LIVES && heardNanos - steadyNanos > Health.LOST_NANOS;
    }

    public void onViewSent(long pollSentNanos) {
        awaitsView = true;
        viewSentNanos = pollSentNanos;
    }

    /** Polls arrive in order, so an answer to the view's poll or a later one shows that the view has come, or is lost. */
    public boolean awaitsView() {
        return awaitsView;
    }

    /** Whether it has answered a poll that was sent since then, which proves the way there and back. */
    boolean hasAnsweredSince(long nanos) {
        return answered && answeredNanos - nanos >= 0;
    }

    /** Whether it has answered a poll of this leader. */
    public boolean hasAnswered() {
        return answered;
    }

    /** When the newest poll that it has answered was sent. */
    public long answeredNanos() {
        return answeredNanos;
    }

    long heardNanos() {
        return heardNanos;
    }

    long roundTripNanos() {
        return roundTripNanos;
    }

    /** No round trip of late was shorter. */
    long lastingTripNanos() {
        return lastingTripNanos;
    }

    public Heartbeat beat() {
        return beat;
    }

    /** As the node describes itself. */
    public NodeRecord node() {
        return beat.getNode();
    }

    /** A time that it gave in its heartbeat, less the leader's monotonic time. */
    public long offsetOf(long micros) {
        return micros - NANOSECONDS.toMicros(heardNanos);
    }

    public NodeMemory memory() {
        return new NodeMemory(
                node().getPeer().getNode(),
                node().getHosts(),
                beat.getVitals().getHeapBytes(),
                beat.getLedger().getCopiesList(),
                beat.hasHost() ? List.of(beat.getHost()) : List.of());
    }

    public Optional<CopyReport> copy(int shard) {
        return Optional.ofNullable(copies[shard]);
    }

    public boolean isUpToDate(int shard) {
        CopyReport copy = copies[shard];
        return copy != null && !copy.getStuck() && copy.hasBehind() && copy.getBehind() <= NEAR_STEPS;
    }

    /** Its copies may look up to date, since they take steps in memory, but they vouch for nothing. */
    public boolean hasStalledDisk() {
        return beat.getLedger().getSyncNanos() > STALLED_NANOS || hasFullDisk();
    }

    public boolean hasFullDisk() {
        return beat.getLedger().getFullNanos() > STALLED_NANOS;
    }

    /** Whether it has stored nothing for as long as a node may be silent, be it for its disk or for restarts. */
    public boolean hasLostDisk() {
        return Math.max(beat.getLedger().getSyncNanos(), heardNanos - storedNanos) > Health.LOST_NANOS;
    }

    /** Whether it stores no batch for now, since its disk has stalled or is still being read. */
    public boolean waitsForDisk() {
        return !beat.hasLedger() || hasStalledDisk();
    }

    public @Nullable HostReport host() {
        return beat.hasHost() ? beat.getHost() : null;
    }

    /** How long after its snapshot the host made its report, or 0. Takes the snapshot time less monotonic time. */
    public long lagMicros(long timeOffsetMicros) {
        long snapshot = beat.getHost().getSnapshot();
        long madeMicros = NANOSECONDS.toMicros(heardNanos - roundTripNanos - beat.getHostAgeNanos()) + timeOffsetMicros;
        return snapshot == 0 ? 0 : Math.max(0, madeMicros - snapshot);
    }
}
