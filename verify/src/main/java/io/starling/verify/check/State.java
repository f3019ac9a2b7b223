package io.starling.verify.check;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * What the cluster should hold of one object.
 *
 * @param report the newest update or removal
 * @param reported the snapshot that applied it; if not {@code dated}, a snapshot before that one
 * @param expiries each mark, with the first snapshot that lacks it
 */
record State(
        Version version,
        Write report,
        Point point,
        long reported,
        boolean dated,
        Set<String> tags,
        Map<String, Long> expiries) {
    private static final double TOP_SPEED = 70;

    static final State UNBORN = new State(
            Version.NONE,
            Write.newBuilder().setOp(Write.Op.REMOVE).build(),
            Point.of(0, 0),
            0,
            true,
            Set.of(),
            Map.of());

    State after(Write write, long snapshot, boolean exactly) {
        return switch (write.getOp()) {
            case MARK -> {
                var changed = new HashMap<>(expiries);
                write.getMark().getDropList().forEach(changed::remove);
                write.getMark()
                        .getAddList()
                        .forEach(added -> changed.put(added, exactly ? expiry(write, snapshot) : Long.MAX_VALUE));
                yield new State(version, report, point, reported, dated, tags, Map.copyOf(changed));
            }
            case REMOVE -> new State(Version.of(write), write, point, snapshot, exactly, Set.of(), Map.of());
            default ->
                new State(
                        Version.of(write),
                        write,
                        Point.of(write.getLon(), write.getLat()),
                        snapshot,
                        exactly,
                        write.hasTags() ? Set.copyOf(write.getTags().getValuesList()) : tags,
                        expiries);
        };
    }

    /** Without the marks that have expired. */
    State at(long snapshot) {
        if (expiries.values().stream().allMatch(expiry -> expiry > snapshot)) {
            return this;
        }
        var left = new HashMap<>(expiries);
        left.values().removeIf(expiry -> expiry <= snapshot);
        return new State(version, report, point, reported, dated, tags, left);
    }

    Set<String> marks() {
        return expiries.keySet();
    }

    /** From when its age counts. */
    long taken() {
        return report.hasFixTime() ? Math.min(reported, report.getFixTime() * 1000) : reported;
    }

    /** Whether the mark must apply at this snapshot. */
    boolean admits(Mark mark, long snapshot) {
        return at(snapshot).matches(mark.getCondition())
                && (!mark.hasCondition()
                        || at(snapshot).marks().containsAll(mark.getAddList())
                        || mustExistAt(snapshot));
    }

    boolean mustExistAt(long snapshot) {
        return report.getOp() == Write.Op.UPDATE && snapshot < expiry(report, taken());
    }

    private static long expiry(Write write, long from) {
        return write.hasTtlSeconds() ? from + Math.round(write.getTtlSeconds() * 1e6) : Long.MAX_VALUE;
    }

    boolean mayExistAt(long snapshot) {
        return dated ? mustExistAt(snapshot) : report.getOp() == Write.Op.UPDATE;
    }

    Point pointAfter(double seconds) {
        return seconds > 0 && report.hasSpeed() && report.hasHeading()
                ? point.ahead(report.getHeading(), Math.min(report.getSpeed(), TOP_SPEED) * seconds)
                : point;
    }

    boolean matches(Filter filter) {
        return count(filter.getAllList()) == filter.getAllCount()
                && (filter.getAnyCount() == 0 || count(filter.getAnyList()) > 0)
                && count(filter.getNoneList()) == 0;
    }

    private int count(Iterable<String> labels) {
        int count = 0;
        for (String label : labels) {
            count += tags.contains(label) || expiries.containsKey(label) ? 1 : 0;
        }
        return count;
    }

    @Override
    public String toString() {
        return report.getOp() + " " + version + (dated ? " at " : " unknown, after ") + reported + " place "
                + point.lonE7() + "," + point.latE7() + (report.hasTtlSeconds() ? " ttl " + report.getTtlSeconds() : "")
                + " tags " + tags + " marks " + expiries;
    }
}
