package io.starling.cluster.ledger.table;

import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredTies;
import java.util.ArrayList;
import java.util.List;

/**
 * The versions under which one object has had a report or removal. It is exact from its oldest run on.
 *
 * <p>Its record gives the newest run, and a {@link Trail} those before it. For each, that has how far it ends below the start
 * of the last, and its length. A distance of 1 stands for a break: then come one more than the fall in the epoch, and one more than
 * the run's last seq. A break without a fall says that nothing came earlier. This is a disk format.
 *
 * @param runs newest first, with a gap between any two
 * @param whole whether nothing came before them
 */
record UsedVersions(List<Run> runs, boolean whole) {
    static final UsedVersions NONE = new UsedVersions(List.of(), true);

    /** The low half of the trail that has only a break without a fall. */
    static final long NOTHING_EARLIER = 0b11;

    private static final long BREAK = 1;

    enum Use {
        USED,
        UNUSED,
        UNKNOWN
    }

    /** Seqs in a row, with both ends. */
    record Run(long epoch, long first, long last) {
        Version start() {
            return new Version(epoch, first);
        }

        Version end() {
            return new Version(epoch, last);
        }
    }

    static UsedVersions only(Version version) {
        return new UsedVersions(List.of(new Run(version.epoch(), version.seq(), version.seq())), true);
    }

    static UsedVersions of(StoredObject stored) {
        StoredTies ties = stored.getTies();
        long first = ties.hasInARowFrom() ? ties.getInARowFrom() : stored.getSeq();
        return stored.hasSeq()
                ? read(
                        new Run(stored.getEpoch(), first, stored.getSeq()),
                        new Trail().set(ties.getTrailLow(), ties.getTrailHigh()))
                : NONE;
    }

    /** A backup may bring any bits, so the first number that is out of range ends it. */
    static UsedVersions read(Run newest, Trail trail) {
        List<Run> runs = new ArrayList<>();
        for (Run run = newest; ; ) {
            runs.add(run);
            long distance = trail.pop();
            long fall = distance == BREAK ? trail.pop() - 1 : 0;
            if (distance == BREAK && fall == 0) {
                return new UsedVersions(runs, true);
            }
            long last = distance == BREAK ? trail.pop() - 1 : run.first - distance;
            if (distance <= 0 || fall < 0 || fall > run.epoch || last < 0) {
                return new UsedVersions(runs, false);
            }
            long length = Math.max(1, trail.pop());
            run = new Run(run.epoch - fall, Math.max(0, last - length + 1), last);
        }
    }

    /** Adds a run to its trail, once the next has begun at this epoch and seq. */
    static void push(Trail trail, long epoch, long first, long last, long nextEpoch, long nextSeq) {
        trail.push(last - first + 1);
        if (epoch == nextEpoch) {
            trail.push(nextSeq - last);
        } else {
            trail.push(last + 1);
            trail.push(nextEpoch - epoch + 1);
            trail.push(BREAK);
        }
    }

    /** That of all runs but the newest, as far as they fit. */
    Trail trail() {
        Trail trail = new Trail().set(whole ? NOTHING_EARLIER : 0, 0);
        for (int i = runs.size() - 1; i > 0; i--) {
            Run run = runs.get(i);
            Run next = runs.get(i - 1);
            push(trail, run.epoch, run.first, run.last, next.epoch, next.first);
        }
        return trail;
    }

    Use useOf(Version version) {
        for (Run run : runs) {
            if (!run.start().isAfter(version)) {
                return version.isAfter(run.end()) ? Use.UNUSED : Use.USED;
            }
        }
        return whole ? Use.UNUSED : Use.UNKNOWN;
    }

    /** The union, from where both are exact. */
    UsedVersions with(UsedVersions other) {
        Version exactFrom = exactFrom().max(other.exactFrom());
        List<Run> all = new ArrayList<>(runs);
        all.addAll(other.runs);
        all.sort((one, two) ->
                one.epoch != two.epoch ? Long.compare(two.epoch, one.epoch) : Long.compare(two.last, one.last));
        List<Run> joined = new ArrayList<>();
        for (Run run : all) {
            Run newer = joined.isEmpty() ? null : joined.get(joined.size() - 1);
            if (newer != null && newer.epoch == run.epoch && run.last >= newer.first - 1) {
                joined.set(joined.size() - 1, new Run(run.epoch, Math.min(run.first, newer.first), newer.last));
            } else if (!exactFrom.isAfter(run.end())) {
                joined.add(run);
            }
        }
        return new UsedVersions(joined, whole && other.whole);
    }

    private Version exactFrom() {
        return whole ? Version.NONE : runs.get(runs.size() - 1).start();
    }
}
