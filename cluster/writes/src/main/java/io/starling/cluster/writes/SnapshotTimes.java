package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.starling.cluster.follows.Follows;
import io.starling.cluster.wire.ClearNotice;
import io.starling.cluster.wire.ClearTimes;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.CutNotice;
import io.starling.model.Invariant;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Converts between snapshots and times on this node's clock, so that no promise rests on clocks agreeing. A snapshot was
 * made after the beat that it echoes was sent, and before it was heard of.
 */
final class SnapshotTimes implements Follows.Cuts {
    private static final int MOST_KEPT = 500;
    private static final long UNKNOWN_AGE_NANOS = DAYS.toNanos(1);
    private static final String TRAILING = "The node is far behind the others of its cluster. Try another node.";

    private final ArrayDeque<Moment> heard = new ArrayDeque<>();
    private final ArrayDeque<Moment> asked = new ArrayDeque<>();
    private final Cut.Builder cut = Cut.newBuilder();
    private String cutOff = "";

    /** The last cut that answered a beat was proposed at this snapshot time, and no earlier than then on this clock. */
    private @Nullable Moment proposed;

    private record Moment(long snapshot, long nanos) {}

    /** Returns the cut with the newest barrier and coverage that are known. */
    Cut onNotice(CutNotice notice, long nowNanos) {
        Invariant.check(
                notice.getSnapshot() > cut.getSnapshot(),
                "Cut %d has snapshot %d, which is not after %d",
                notice.getNumber(),
                notice.getSnapshot(),
                cut.getSnapshot());
        add(heard, new Moment(notice.getSnapshot(), nowNanos));
        if (notice.hasAskedNanos() && (cut.getFloor() == 0 || notice.getAskedNanos() - cut.getAskedNanos() > 0)) {
            add(asked, new Moment(notice.getSnapshot(), notice.getAskedNanos()));
            long earlierAgeNanos = cut.getFloor() == 0
                    ? Long.MAX_VALUE
                    : cut.getMajorityAgeNanos() + (notice.getAskedNanos() - cut.getAskedNanos());
            cut.setFloor(notice.getPrevious())
                    .setAskedNanos(notice.getAskedNanos())
                    .setMajorityAgeNanos(Math.min(earlierAgeNanos, notice.getMajorityAgeNanos()));
        }
        while (!asked.isEmpty() && asked.getFirst().snapshot <= notice.getSettled()) {
            cut.setCoveredNanos(asked.removeFirst().nanos);
        }
        return cut.setSnapshot(notice.getSnapshot())
                .setClear(timesOf(notice, nowNanos))
                .setClockGapMicros(notice.getClockGapMicros())
                .setCutOff(notice.getTrailing() ? TRAILING : cutOff)
                .build();
    }

    private ClearTimes timesOf(CutNotice notice, long nowNanos) {
        ClearNotice clear = notice.getClear();
        if (notice.hasAskedNanos()) {
            proposed = new Moment(clear.getTime(), notice.getAskedNanos() + clear.getAskedAgeNanos());
        }
        long agoNanos = proposed == null
                ? UNKNOWN_AGE_NANOS
                : Math.max(0, nowNanos - proposed.nanos - MICROSECONDS.toNanos(clear.getTime() - proposed.snapshot));
        long madeNanos = nowNanos - agoNanos;
        ClearTimes.Builder times = ClearTimes.newBuilder()
                .setFrom(notice.getPrevious())
                .setMadeNanos(madeNanos)
                .setNanos(madeNanos - clear.getAgeNanos())
                .setOverdue(clear.getOverdue())
                .setTime(clear.getTime())
                .putAllUnlisted(clear.getUnlistedMap())
                .setAllListed(clear.getAllListed());
        clear.getAgesOfSpacesMap().forEach((space, ageNanos) -> times.putNanosOfSpaces(space, madeNanos - ageNanos));
        return times.build();
    }

    /** The cuts from now on carry it. */
    void onCutOff(String reason) {
        cutOff = reason;
    }

    boolean isCutOff() {
        return !cutOff.isEmpty();
    }

    @Override
    public long newest() {
        return cut.getSnapshot();
    }

    @Override
    public long lagNanos(long snapshot, long nowNanos) {
        long heardNanos = nowNanos;
        for (Iterator<Moment> older = heard.descendingIterator(); older.hasNext(); ) {
            Moment moment = older.next();
            if (moment.snapshot <= snapshot) {
                break;
            }
            heardNanos = moment.nanos;
        }
        return nowNanos - heardNanos;
    }

    /** A snapshot that was made before this time, or 0. */
    long madeBefore(long nanos) {
        for (Iterator<Moment> older = heard.descendingIterator(); older.hasNext(); ) {
            Moment moment = older.next();
            if (moment.nanos - nanos <= 0) {
                return moment.snapshot;
            }
        }
        return 0;
    }

    /** A time by which this snapshot had been made. It must be no later than the newest. */
    long madeBy(long snapshot) {
        return heard.stream()
                .filter(moment -> moment.snapshot >= snapshot)
                .findFirst()
                .orElseThrow()
                .nanos;
    }

    private static void add(ArrayDeque<Moment> moments, Moment moment) {
        moments.addLast(moment);
        if (moments.size() > MOST_KEPT) {
            moments.removeFirst();
        }
    }
}
