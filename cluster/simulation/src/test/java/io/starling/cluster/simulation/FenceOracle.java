package io.starling.cluster.simulation;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceEvent.Kind;
import io.starling.api.v1.FenceEvent.Reason;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.wire.Step;
import io.starling.model.FenceRules;
import java.awt.geom.Line2D;
import java.awt.geom.Path2D;
import java.awt.geom.Point2D;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out the events of {@link FenceInputs} by brute force: in every step, and after every write, it holds each object
 * against each fence. Those places lie so near 0 degrees that plane geometry will do.
 */
public final class FenceOracle {
    public final List<FenceEvent> events = new ArrayList<>();

    /** The channel of each event. */
    public final List<String> channels = new ArrayList<>();

    private final RangeSet<Long> outages = TreeRangeSet.create();

    /** Fences are judged in the order in which they were first named. */
    private final List<String> names = new ArrayList<>();

    private final Map<String, Fence> fences = new TreeMap<>(Comparator.comparingInt(names::indexOf));
    private final Map<String, Tracked> objects = new TreeMap<>();
    private long snapshot;
    private long served;
    private long down;
    private long gap;
    private long upSince;
    private long knownUpSince;
    private boolean belowSix;
    private boolean belowSeven;

    private static final class Tracked {
        Write report = Write.newBuilder().setOp(Write.Op.REMOVE).build();
        long expires;
        /** In time served: when its absence begins, if it stays silent. */
        long lapses;

        long taken;
        long downAtReport;
        List<String> tags = List.of();
        PlainFields fields = PlainFields.NONE;
        final Map<String, Long> marks = new TreeMap<>();
        final Map<String, Visit> visits = new TreeMap<>();

        boolean isPlaced() {
            return report.getOp() == Write.Op.UPDATE;
        }

        boolean matches(Fence fence) {
            Predicate<String> has = label -> tags.contains(label) || marks.containsKey(label);
            Filter filter = fence.getFilter();
            return filter.getAllList().stream().allMatch(has)
                    && fields.match(filter)
                    && filter.getNoneList().stream().noneMatch(has)
                    && (filter.getAnyCount() == 0
                            || filter.getAnyList().stream().anyMatch(has));
        }
    }

    private static final class Visit {
        long snapshot;
        long entered;
        String channel = "";
        boolean dwelt;
        FenceEvent.@Nullable Builder leave;
        long outsideSince;
    }

    /** The events of each object and fence, in order. */
    public static Map<String, List<FenceEvent>> byPair(List<FenceEvent> events) {
        return events.stream()
                .collect(Collectors.groupingBy(
                        event -> event.getId() + " in " + event.getFence(), TreeMap::new, Collectors.toList()));
    }

    /** Its changes of fences follow, and then its writes. */
    public void step(Step step) {
        if (belowSix) {
            // An upgraded table knows how long the earlier outages were, and when the last one since the first fence
            // ended.
            outages.clear();
            outages.add(Range.closedOpen(knownUpSince - down, knownUpSince));
        }
        snapshot = step.getSnapshot();
        belowSix = step.getLevel() < Level.SIX;
        belowSeven = step.getLevel() < Level.SEVEN;
        gap = step.getClockGapMicros();
        down += step.getDownMicros();
        outages.add(Range.closedOpen(snapshot - step.getDownMicros(), snapshot));
        served = snapshot - down;
        knownUpSince = step.getDownMicros() > 0 && !names.isEmpty() ? snapshot : knownUpSince;
        upSince = step.getDownMicros() > 0 ? snapshot : upSince;
        for (Tracked object : objects.values()) {
            fire(object);
            if (object.marks.values().removeIf(due -> due <= served)) {
                judge(object, object.report, object.expires, snapshot / 1000);
            }
        }
    }

    /** Takes all that applied in this step. */
    public void change(List<FenceOp> ops) {
        ops.forEach(op -> names.add(FenceRules.name(op)));
        ops.stream()
                .sorted(Comparator.comparingInt(op -> names.indexOf(FenceRules.name(op))))
                .forEach(this::change);
        objects.values().forEach(this::fire);
    }

    private void change(FenceOp op) {
        String name = FenceRules.name(op);
        Fence fence = op.getPut();
        fences.compute(name, (unused, old) -> op.hasPut() ? fence : null);
        for (Tracked object : objects.values()) {
            Visit visit = object.visits.get(name);
            boolean matches = op.hasPut() && object.isPlaced() && object.matches(fence);
            boolean holds = matches && isInside(fence, object.report);
            boolean there = holds && object.expires > snapshot;
            // Whom an outage has kept silent begins no visit, but loses none.
            boolean stays = belowSeven ? there : holds && object.lapses > served;
            boolean waits = !belowSeven && fence.getLeaveAfterSeconds() > 0;
            if (visit != null && !belowSix && !visit.channel.equals(fence.getChannel())) {
                leave(object, event(object, name, Kind.LEAVE, Reason.FENCE));
                long awaySince = visit.leave == null ? object.lapses : visit.outsideSince;
                boolean mayReturn = matches
                        && (holds || visit.leave != null || waits)
                        && served - awaySince < Math.round(fence.getLeaveAfterSeconds() * 1e6);
                if (stays || mayReturn) {
                    visit.entered = snapshot / 1000;
                    visit.snapshot = visit.entered * 1000;
                    visit.channel = fence.getChannel();
                    visit.dwelt = false;
                    visit.leave = stays ? null : visit.leave;
                    if (!holds && visit.leave == null) {
                        leaveBehind(object, name, visit);
                    }
                    object.visits.put(name, visit);
                    add(visit.channel, event(object, name, Kind.ENTER, Reason.FENCE));
                }
            } else if (visit == null && there) {
                enter(object, event(object, name, Kind.ENTER, Reason.FENCE));
            } else if (visit != null && holds) {
                visit.leave = stays || belowSix ? null : visit.leave;
            } else if (visit != null && visit.leave == null && matches && waits) {
                leaveBehind(object, name, visit);
            } else if (visit != null && (visit.leave == null || !matches)) {
                leave(object, event(object, name, Kind.LEAVE, Reason.FENCE));
            }
        }
    }

    private void leaveBehind(Tracked object, String fence, Visit visit) {
        visit.leave = event(object, fence, Kind.LEAVE, Reason.FENCE);
        visit.outsideSince = Math.min(served, object.lapses);
    }

    /** Takes one that applied. */
    public void apply(Write write) {
        Tracked object = objects.computeIfAbsent(write.getId(), id -> new Tracked());
        fire(object);
        Write before = object.report;
        long expired = object.expires;
        Set<String> marked = Set.copyOf(object.marks.keySet());
        PlainFields fields = object.fields;
        long life = write.hasTtlSeconds() ? Math.round(write.getTtlSeconds() * 1e6) : Long.MAX_VALUE / 2;
        long taken = write.hasFixTime()
                ? Math.min(snapshot, StepTimes.inSnapshotTime(write.getFixTime(), snapshot, gap) * 1000)
                : snapshot;
        long millis = write.hasFixTime() ? write.getFixTime() : snapshot / 1000;
        if (write.getOp() == Write.Op.MARK) {
            write.getMark().getDropList().forEach(object.marks::remove);
            write.getMark().getAddList().forEach(mark -> object.marks.put(mark, served + life));
        } else if (write.getOp() == Write.Op.REMOVE) {
            object.report = write.toBuilder()
                    .setLon(before.getLon())
                    .setLat(before.getLat())
                    .build();
            object.tags = List.of();
            object.marks.clear();
        } else {
            object.report = write;
            object.expires = taken + life;
            object.taken = taken;
            object.downAtReport = taken >= upSince ? down : object.downAtReport;
            object.lapses = belowSix
                    ? object.expires - object.downAtReport
                    : Math.max(served + lifeLeft(object), Math.min(served, object.lapses));
            object.tags = write.hasTags() ? write.getTags().getValuesList() : object.tags;
        }
        object.fields = object.fields.after(write, before);
        // At level 6 a fence that grows just after an outage ends no wait. Nor does a mark that changes nothing.
        boolean idle =
                write.getOp() == Write.Op.MARK && marked.equals(object.marks.keySet()) && fields.equals(object.fields);
        if (!idle || belowSix || !belowSeven) {
            judge(object, before, expired, millis);
        }
        if (write.getOp() == Write.Op.UPDATE
                && before.getOp() == Write.Op.UPDATE
                && (!belowSix || (taken < expired && object.expires > snapshot))) {
            for (Fence fence : fences.values()) {
                if (fence.getCross()
                        && object.matches(fence)
                        && !isInside(fence, before)
                        && !isInside(fence, write)
                        && touches(fence, before, write)) {
                    add(
                            fence.getChannel(),
                            event(object, fence.getName(), Kind.CROSS, Reason.MOVED)
                                    .setTime(millis));
                }
            }
        }
        fire(object);
    }

    private void judge(Tracked object, Write before, long expired, long millis) {
        for (Fence fence : fences.values()) {
            Visit visit = object.visits.get(fence.getName());
            boolean inside = object.isPlaced() && isInside(fence, object.report);
            boolean waits = fence.getLeaveAfterSeconds() > 0;
            FenceEvent.Builder event = event(
                            object, fence.getName(), visit == null ? Kind.ENTER : Kind.LEAVE, Reason.MOVED)
                    .setTime(millis);
            if (visit == null) {
                boolean wasThere = before.getOp() == Write.Op.UPDATE && expired > snapshot && isInside(fence, before);
                if (inside && object.matches(fence) && object.expires > snapshot) {
                    enter(object, event.setReason(wasThere ? Reason.FILTER : Reason.MOVED));
                }
            } else if (!object.isPlaced()) {
                leave(object, event.setReason(Reason.REMOVED));
            } else if (!object.matches(fence) && (inside || waits)) {
                leave(object, event.setReason(Reason.FILTER));
            } else if (inside) {
                visit.leave = object.lapses > served || belowSix ? null : visit.leave;
            } else if (!waits) {
                leave(object, event);
            } else if (visit.leave == null) {
                visit.leave = event;
                visit.outsideSince = Math.min(served, visit.outsideSince);
            }
        }
    }

    private void fire(Tracked object) {
        new TreeMap<>(object.visits).forEach((name, visit) -> {
            Fence fence = fences.get(name);
            visit.outsideSince = visit.leave == null ? object.lapses : visit.outsideSince;
            long end = visit.outsideSince + Math.round(fence.getLeaveAfterSeconds() * 1e6);
            long lasted = Math.min(snapshot, object.expires) - visit.snapshot;
            if (fence.hasDwellSeconds()
                    && visit.leave == null
                    && !visit.dwelt
                    && lasted >= Math.round(fence.getDwellSeconds() * 1e6)) {
                visit.dwelt = true;
                add(visit, event(object, name, Kind.DWELL, Reason.MOVED));
            }
            if (end <= served) {
                leave(object, visit.leave != null ? visit.leave : event(object, name, Kind.LEAVE, Reason.EXPIRED));
            }
        });
    }

    private void enter(Tracked object, FenceEvent.Builder event) {
        var visit = new Visit();
        visit.snapshot = snapshot;
        visit.entered = event.getTime();
        visit.channel = fences.get(event.getFence()).getChannel();
        if (object.visits.isEmpty()) {
            object.downAtReport = down;
            object.lapses = belowSix ? object.expires - down : served + lifeLeft(object);
        }
        object.visits.put(event.getFence(), visit);
        add(visit.channel, event);
    }

    private void leave(Tracked object, FenceEvent.Builder event) {
        Visit visit = object.visits.remove(event.getFence());
        add(visit, (visit.leave == null || belowSix ? event : visit.leave).setSnapshot(snapshot));
    }

    private void add(Visit visit, FenceEvent.Builder event) {
        long time = belowSix ? event.getTime() : Math.max(event.getTime(), visit.entered);
        add(visit.channel, event.setEntered(visit.entered).setTime(time));
    }

    private void add(String channel, FenceEvent.Builder event) {
        channels.add(channel);
        events.add(event.build());
    }

    /** Its time to live, less the time for which the cluster has served since its fix. */
    private long lifeLeft(Tracked object) {
        return object.expires
                - snapshot
                + outages.subRangeSet(Range.atLeast(object.taken)).asRanges().stream()
                        .mapToLong(outage -> outage.upperEndpoint() - outage.lowerEndpoint())
                        .sum();
    }

    private FenceEvent.Builder event(Tracked object, String fence, Kind kind, Reason reason) {
        return FenceEvent.newBuilder()
                .setSnapshot(snapshot)
                .setFence(fence)
                .setId(object.report.getId())
                .setKind(kind)
                .setReason(reason)
                .setSeq(object.report.getSeq())
                .setLonE7((int) Math.round(object.report.getLon() * 1e7))
                .setLatE7((int) Math.round(object.report.getLat() * 1e7))
                .setTime(snapshot / 1000);
    }

    private static boolean isInside(Fence fence, Write report) {
        var outline = new Path2D.Double();
        edges(fence).forEach(edge -> outline.append(edge, true));
        return outline.contains(point(report.getLon(), report.getLat())) || touches(fence, report, report);
    }

    private static boolean touches(Fence fence, Write from, Write to) {
        var line = new Line2D.Double(point(from.getLon(), from.getLat()), point(to.getLon(), to.getLat()));
        Circle circle = fence.getCircle();
        return fence.hasCircle()
                ? line.ptSegDist(point(circle.getLon(), circle.getLat())) * FenceInputs.STEP_METERS
                        <= circle.getMeters()
                : edges(fence)
                        .anyMatch(edge -> line.getP1().equals(line.getP2())
                                ? edge.relativeCCW(line.getP1()) == 0
                                : edge.intersectsLine(line));
    }

    private static Stream<Line2D> edges(Fence fence) {
        List<Double> ring = fence.hasCircle()
                ? List.of()
                : fence.getWithin().getPolygons(0).getRings(0).getLonLatList();
        return IntStream.range(1, ring.size() / 2)
                .mapToObj(i -> new Line2D.Double(
                        point(ring.get(2 * i - 2), ring.get(2 * i - 1)), point(ring.get(2 * i), ring.get(2 * i + 1))));
    }

    private static Point2D point(double lon, double lat) {
        return new Point2D.Double(Math.rint(lon / FenceInputs.STEP), Math.rint(lat / FenceInputs.STEP));
    }
}
