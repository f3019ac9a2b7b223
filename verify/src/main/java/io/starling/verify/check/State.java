package io.starling.verify.check;

import com.google.common.collect.Maps;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail.Reason;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the cluster should hold of one object.
 *
 * @param report the newest update or removal
 * @param reported the snapshot that applied it; if not {@code dated}, a snapshot before that one
 * @param ofTags the version that gave the tags
 */
record State(
        Version version,
        Write report,
        Point point,
        long reported,
        boolean dated,
        Set<String> tags,
        Map<String, Tenure> marks,
        Version ofTags,
        HeldFields fields) {
    /**
     * @param holder empty if the mark has none
     * @param expires the first snapshot that lacks the mark
     * @param under the version that was stored when it was last added or renewed
     */
    record Tenure(String holder, long expires, Version under) {}

    private static final double TOP_SPEED = 70;

    static final State UNBORN = new State(
            Version.NONE,
            Write.newBuilder().setOp(Write.Op.REMOVE).build(),
            Point.of(0, 0),
            0,
            true,
            Set.of(),
            Map.of(),
            Version.NONE,
            HeldFields.NONE);

    State after(Write write, long snapshot, boolean exactly) {
        return switch (write.getOp()) {
            case MARK -> marked(write.getMark(), exactly ? expiry(write, snapshot) : Long.MAX_VALUE);
            case REMOVE ->
                new State(
                        Version.of(write),
                        write,
                        point,
                        snapshot,
                        exactly,
                        Set.of(),
                        Map.of(),
                        Version.of(write),
                        fields.after(write));
            default ->
                new State(
                        Version.of(write),
                        write,
                        Point.of(write.getLon(), write.getLat()),
                        snapshot,
                        exactly,
                        write.hasTags() ? Set.copyOf(write.getTags().getValuesList()) : tags,
                        marks,
                        write.hasTags() ? Version.of(write) : ofTags,
                        fields.after(write));
        };
    }

    /** For a report or removal that is older than this state's. It moves nothing, but replaces labels that are older still. */
    State afterLate(Write write) {
        Version late = Version.of(write);
        boolean removes = write.getOp() == Write.Op.REMOVE;
        boolean retags = (removes || write.hasTags()) && late.isAbove(ofTags);
        return new State(
                version,
                report,
                point,
                reported,
                dated,
                retags ? Set.copyOf(write.getTags().getValuesList()) : tags,
                removes ? Map.copyOf(Maps.filterValues(marks, mark -> !late.isAbove(mark.under))) : marks,
                retags ? late : ofTags,
                fields.after(write));
    }

    private State marked(Mark mark, long expires) {
        String holder = mark.getHolder();
        var changed = new HashMap<>(marks);
        mark.getDropList().stream()
                .filter(name -> holder.isEmpty() || heldBy(holder).contains(name))
                .forEach(changed::remove);
        for (String name : granted(mark)) {
            Tenure old = marks.get(name);
            changed.put(
                    name,
                    new Tenure(
                            holder,
                            mark.getRenew() && old != null ? Math.max(old.expires, expires) : expires,
                            version));
        }
        return new State(
                version,
                report,
                point,
                reported,
                dated,
                tags,
                Map.copyOf(changed),
                ofTags,
                fields.after(mark, version));
    }

    /** Without the marks that have expired. */
    State at(long snapshot) {
        if (marks.values().stream().allMatch(tenure -> tenure.expires > snapshot)) {
            return this;
        }
        var left = new HashMap<>(marks);
        left.values().removeIf(tenure -> tenure.expires <= snapshot);
        return new State(version, report, point, reported, dated, tags, left, ofTags, fields);
    }

    State withMarksOf(State other) {
        return new State(version, report, point, reported, dated, tags, other.marks, ofTags, fields);
    }

    /** Each mark that has a holder, with that holder. */
    Map<String, String> holders() {
        return Maps.filterValues(Maps.transformValues(marks, Tenure::holder), holder -> !holder.isEmpty());
    }

    /** The first snapshot that lacks one of the marks that this one has added or renewed, or 0 if none will. */
    long expiryOf(Mark mark) {
        return granted(mark).stream()
                .map(marks::get)
                .filter(tenure -> tenure != null && tenure.expires != Long.MAX_VALUE)
                .mapToLong(Tenure::expires)
                .min()
                .orElse(0);
    }

    private List<String> granted(Mark mark) {
        return mark.getRenew() && mark.getAddCount() == 0 ? heldBy(mark.getHolder()) : mark.getAddList();
    }

    private List<String> heldBy(String holder) {
        return List.copyOf(
                Maps.filterValues(marks, tenure -> tenure.holder.equals(holder)).keySet());
    }

    /** From when its age counts. */
    long taken() {
        return report.hasFixTime() ? Math.min(reported, report.getFixTime() * 1000) : reported;
    }

    /** Why the mark must get a conflict at this snapshot. With no reason, it must apply. */
    Reason obstacle(Mark mark, long snapshot) {
        State now = at(snapshot);
        List<String> wanted = now.granted(mark);
        List<String> lacking =
                wanted.stream().filter(name -> !now.marks.containsKey(name)).toList();
        if ((mark.hasCondition() || !mark.getHolder().isEmpty())
                && !mark.getRenew()
                && !lacking.isEmpty()
                && !mustExistAt(snapshot)) {
            return Reason.ABSENT;
        }
        if (!now.matches(mark.getCondition())) {
            return Reason.FILTER;
        }
        List<String> own = now.heldBy(mark.getHolder());
        boolean allowed = mark.getRenew()
                ? !wanted.isEmpty() && own.containsAll(wanted)
                : wanted.stream().allMatch(name -> own.contains(name) || lacking.contains(name));
        return allowed ? Reason.NO_REASON : Reason.HOLDER;
    }

    boolean mustExistAt(long snapshot) {
        return report.getOp() == Write.Op.UPDATE && snapshot < expires();
    }

    /** The first snapshot that lacks the report. */
    long expires() {
        return expiry(report, taken());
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
                && count(filter.getNoneList()) == 0
                && fields.match(filter);
    }

    private int count(Iterable<String> labels) {
        int count = 0;
        for (String label : labels) {
            count += tags.contains(label) || marks.containsKey(label) ? 1 : 0;
        }
        return count;
    }

    @Override
    public String toString() {
        return report.getOp() + " " + version + (dated ? " at " : " unknown, after ") + reported + " place "
                + point.lonE7() + "," + point.latE7() + (report.hasTtlSeconds() ? " ttl " + report.getTtlSeconds() : "")
                + " tags " + tags + " marks " + marks + " fields " + fields.values();
    }
}
