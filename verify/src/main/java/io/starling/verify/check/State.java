package io.starling.verify.check;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Write;
import java.util.HashSet;
import java.util.Set;

/**
 * What the cluster should hold of one object.
 *
 * @param report the newest update or removal
 * @param reported the snapshot that applied it; if not {@code dated}, a snapshot before that one
 */
record State(
        Version version, Write report, Point point, long reported, boolean dated, Set<String> tags, Set<String> marks) {
    private static final double TOP_SPEED = 70;

    static final State UNBORN = new State(
            Version.NONE,
            Write.newBuilder().setOp(Write.Op.REMOVE).build(),
            Point.of(0, 0),
            0,
            true,
            Set.of(),
            Set.of());

    State after(Write write, long snapshot, boolean exactly) {
        return switch (write.getOp()) {
            case MARK -> {
                var changed = new HashSet<>(marks);
                write.getMark().getDropList().forEach(changed::remove);
                changed.addAll(write.getMark().getAddList());
                yield new State(version, report, point, reported, dated, tags, Set.copyOf(changed));
            }
            case REMOVE -> new State(Version.of(write), write, point, snapshot, exactly, Set.of(), Set.of());
            default ->
                new State(
                        Version.of(write),
                        write,
                        Point.of(write.getLon(), write.getLat()),
                        snapshot,
                        exactly,
                        write.hasTags() ? Set.copyOf(write.getTags().getValuesList()) : tags,
                        marks);
        };
    }

    boolean mustExistAt(long snapshot) {
        return report.getOp() == Write.Op.UPDATE
                && (!report.hasTtlSeconds() || snapshot < reported + Math.round(report.getTtlSeconds() * 1e6));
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
            count += tags.contains(label) || marks.contains(label) ? 1 : 0;
        }
        return count;
    }

    @Override
    public String toString() {
        return report.getOp() + " " + version + (dated ? " at " : " unknown, after ") + reported + " place "
                + point.lonE7() + "," + point.latE7() + (report.hasTtlSeconds() ? " ttl " + report.getTtlSeconds() : "")
                + " tags " + tags + " marks " + marks;
    }
}
