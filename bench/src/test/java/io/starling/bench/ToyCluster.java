package io.starling.bench;

import io.starling.api.Members;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FieldValues;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Range;
import io.starling.api.v1.Ring;
import io.starling.api.v1.Road;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Gauges;
import io.starling.bench.city.Timetable;
import io.starling.bench.geometry.Globe;
import io.starling.bench.oracle.Evidence;
import io.starling.bench.oracle.Fates;
import io.starling.bench.oracle.Headcount;
import io.starling.bench.oracle.Samples;
import io.starling.bench.plan.Traits;
import io.starling.bench.record.Acks;
import io.starling.bench.record.Marks;
import io.starling.bench.record.Sample;
import io.starling.model.geo.Place;
import java.awt.geom.Path2D;
import java.awt.geom.Rectangle2D;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A cluster that answers by a full scan, with other formulas than the oracle's. Tests falsify its answers. */
public final class ToyCluster {
    public static final long START = 1_800_000_000_000_000L;

    private static final double RADIUS_METERS = 6_371_008.8;

    /** What it has said of the reports. */
    public final List<Acks> told = new ArrayList<>();

    private final City city;
    private final Fleet fleet;
    private final Timetable timetable;
    private final Evidence evidence;
    private final Map<Integer, TreeMap<Long, Boolean>> marks = new HashMap<>();
    private long markCount;

    /** By round and object, the snapshot that truly applied the report. */
    private final List<long[]> applied = new ArrayList<>();

    public ToyCluster(City city, Evidence evidence) {
        this.city = city;
        this.fleet = city.fleet();
        this.timetable = fleet.timetable();
        this.evidence = evidence;
    }

    public static long snapshotAt(double time) {
        return START + ((long) (time * 100)) * 10_000;
    }

    /** Takes more rounds of reports. Of the unknown ones it applies half. */
    public void write(int rounds, double unknownShare, double refusedShare) {
        SplittableRandom random = new SplittableRandom(applied.size());
        for (int i = 0; i < rounds; i++) {
            int round = applied.size();
            long[] truth = new long[fleet.size()];
            applied.add(truth);
            for (int slice = 0; slice < timetable.slices(); slice++) {
                int first = timetable.firstOf(slice);
                double due = Math.max(0, timetable.dueTime(slice, round));
                Acks unknown = Fates.unknown(slice, round, snapshotAt(due));
                evidence.sending(unknown);
                told.add(Fates.settle(unknown, timetable.sizeOf(slice), report -> {
                    long snapshot = unknown.getFloor() + 10_000L * random.nextInt(1, 4);
                    double luck = random.nextDouble();
                    boolean refused = luck >= 1 - refusedShare;
                    truth[first + report] = refused || luck < unknownShare / 2 ? Long.MAX_VALUE : snapshot;
                    return refused ? Fates.NEVER : (luck < unknownShare ? Fates.UNKNOWN : snapshot);
                }));
                evidence.settled(told.get(told.size() - 1));
            }
        }
    }

    /** Tells of a write that changes the mark, and applies it if {@code truly}. Call in the order of the snapshots. */
    public void mark(int object, Marks.Effect effect, long snapshot, boolean truly) {
        if (truly) {
            marks.computeIfAbsent(object, unused -> new TreeMap<>()).put(snapshot, effect != Marks.Effect.CLEAR);
        }
        evidence.settled(Marks.newBuilder()
                .setNumber(markCount++)
                .setFloor(snapshot - 1)
                .addObjects(object)
                .addEffects(effect)
                .addFates(snapshot)
                .build());
    }

    /** Changes when a report was applied, without telling the client. */
    public void tamper(int object, int round, long snapshot) {
        applied.get(round)[object] = snapshot;
    }

    public List<Member> answer(Query query, long snapshot) {
        Predicate<Fix> covers = coverOf(query);
        List<Member> members = new ArrayList<>();
        Fix fix = new Fix();
        for (int object = 0; object < fleet.size(); object++) {
            int round = applied.size() - 1;
            while (round >= 0 && applied.get(round)[object] > snapshot) {
                round--;
            }
            long ttlMicros = timetable.ttlSeconds(timetable.sliceOf(object)) * 1_000_000L;
            if (round < 0 || snapshot >= applied.get(round)[object] + ttlMicros) {
                continue;
            }
            fleet.reportOfRound(object, round, fix);
            if (fix.removed || !covers.test(fix)) {
                continue;
            }
            var mark = marks.getOrDefault(object, new TreeMap<>()).floorEntry(snapshot);
            Member member = Member.newBuilder()
                    .setIdBytes(fleet.ids().of(object))
                    .setEpoch(city.plan().epoch())
                    .setSeq(round)
                    .setLonE7(fix.lonE7)
                    .setLatE7(fix.latE7)
                    .setMeters(query.hasWithin() ? 0 : haversine(query, fix))
                    .setReported(applied.get(round)[object])
                    .addAllTags(fleet.labels().tagsOf(fix))
                    .setFields(FieldValues.newBuilder().putAllValues(Gauges.of(fix)))
                    .addAllMarks(mark != null && mark.getValue() ? List.of(Traits.CLAIMED) : List.of())
                    .build();
            if (passes(member, query.getFilter()) && !query.getExcludeList().contains(member.getId())) {
                withCost(query, member, fix).ifPresent(members::add);
            }
        }
        members.sort(Members.RANK);
        int size =
                query.hasNearest() ? Math.min(members.size(), query.getNearest().getK()) : members.size();
        return new ArrayList<>(members.subList(0, size));
    }

    private static Predicate<Fix> coverOf(Query query) {
        Path2D.Double area = new Path2D.Double(Path2D.WIND_EVEN_ODD);
        for (Polygon polygon : query.getWithin().getPolygonsList()) {
            for (Ring ring : polygon.getRingsList()) {
                area.moveTo(ring.getLonLat(0) * 1e7, ring.getLonLat(1) * 1e7);
                for (int i = 2; i < ring.getLonLatCount(); i += 2) {
                    area.lineTo(ring.getLonLat(i) * 1e7, ring.getLonLat(i + 1) * 1e7);
                }
            }
        }
        Rectangle2D box = area.getBounds2D();
        double reach = query.hasCircle()
                ? query.getCircle().getMeters()
                : query.getNearest().getMaxMeters();
        return fix -> {
            var point = new Rectangle2D.Double(fix.lonE7 - 1e-4, fix.latE7 - 1e-4, 2e-4, 2e-4);
            return query.hasWithin()
                    ? box.intersects(point) && area.intersects(point)
                    : reach == 0 || haversine(query, fix) <= reach;
        };
    }

    /** The events of all reports so far, by rising snapshot. No report may have expired. */
    public List<FenceEvent> events(List<Fence> fences) {
        List<Predicate<Fix>> covers = fences.stream()
                .map(fence -> coverOf((fence.hasCircle()
                                ? Query.newBuilder().setCircle(fence.getCircle())
                                : Query.newBuilder().setWithin(fence.getWithin()))
                        .build()))
                .toList();
        List<FenceEvent> events = new ArrayList<>();
        for (int object = 0; object < fleet.size(); object++) {
            for (int i = 0; i < fences.size(); i++) {
                addEvents(object, fences.get(i), covers.get(i), events);
            }
        }
        events.sort(Comparator.comparingLong(FenceEvent::getSnapshot));
        return events;
    }

    private void addEvents(int object, Fence fence, Predicate<Fix> covers, List<FenceEvent> events) {
        Fix fix = new Fix();
        boolean wasCovered = false;
        long entered = 0;
        for (int round = 0; round < applied.size(); round++) {
            long snapshot = applied.get(round)[object];
            if (snapshot == Long.MAX_VALUE) {
                continue;
            }
            fleet.reportOfRound(object, round, fix);
            boolean covered = covers.test(fix);
            boolean inside = covered
                    && fleet.labels().tagsOf(fix).containsAll(fence.getFilter().getAllList());
            if (inside != (entered != 0)) {
                events.add(FenceEvent.newBuilder()
                        .setSnapshot(snapshot)
                        .setFence(fence.getName())
                        .setIdBytes(fleet.ids().of(object))
                        .setKind(inside ? FenceEvent.Kind.ENTER : FenceEvent.Kind.LEAVE)
                        .setReason(covered == wasCovered ? FenceEvent.Reason.FILTER : FenceEvent.Reason.MOVED)
                        .setEpoch(city.plan().epoch())
                        .setSeq(round)
                        .setLonE7(fix.lonE7)
                        .setLatE7(fix.latE7)
                        .setTime(snapshot / 1000)
                        .setEntered(entered)
                        .build());
                entered = inside ? snapshot / 1000 : 0;
            }
            wasCovered = covered;
        }
    }

    /** It searches forwards, where the bench searches backwards. */
    private Optional<Member> withCost(Query query, Member member, Fix fix) {
        Nearest nearest = query.getNearest();
        if (!nearest.hasRoad()) {
            return Optional.of(member);
        }
        int heading = (int) Math.round(Math.IEEEremainder(fix.heading, 360) * 1e7);
        long rider = Place.of(Globe.toE7(nearest.getLon()), Globe.toE7(nearest.getLat()));
        return city
                .maps()
                .edition(0)
                .oracle()
                .cost(Place.of(fix.lonE7, fix.latE7), (int) (fix.speed * 1e6), heading, rider, Road.By.SECONDS)
                .stream()
                .filter(cost -> cost <= 1000 * nearest.getRoad().getMax())
                .mapToObj(
                        cost -> member.toBuilder().setRoadSeconds(cost / 1000.0).build())
                .findAny();
    }

    public void tell(Query query, long snapshot, List<Member> members) {
        String map =
                query.getNearest().hasRoad() ? city.maps().edition(0).streets().hash() : "";
        Samples.submit(
                Sample.newBuilder()
                        .setName("test")
                        .setQuery(query)
                        .setSnapshot(snapshot)
                        .setMap(map),
                true,
                members,
                city,
                evidence);
    }

    /** Answers random standing queries truly, at random times up to the given one. */
    public void tellTruths(int answers, double untilTime) {
        SplittableRandom random = new SplittableRandom(answers);
        for (int i = 0; i < answers; ) {
            double time = random.nextDouble(untilTime);
            if (evidence.wants(snapshotAt(time))) {
                Query query = city.seats()
                        .standing(random.nextInt(city.seats().count()), i++, time)
                        .query();
                tell(query, snapshotAt(time), answer(query, snapshotAt(time)));
            }
        }
    }

    public void count(long snapshot) {
        count(snapshot, 0, 1);
    }

    public void count(long snapshot, int part, int parts) {
        Headcount count = new Headcount(city, evidence);
        for (Query tile : count.tiles(part, parts)) {
            count.add(Answer.newBuilder()
                    .setSnapshot(snapshot)
                    .addAllMembers(answer(tile, snapshot))
                    .build());
        }
        count.submit();
    }

    private static boolean passes(Member member, Filter filter) {
        List<String> labels = new ArrayList<>(member.getTagsList());
        labels.addAll(member.getMarksList());
        return labels.containsAll(filter.getAllList())
                && filter.getWhereList().stream()
                        .allMatch(range -> holds(range, member.getFields().getValuesOrThrow(range.getField())))
                && (filter.getAnyCount() == 0 || !Collections.disjoint(labels, filter.getAnyList()))
                && Collections.disjoint(labels, filter.getNoneList());
    }

    private static double haversine(Query query, Fix fix) {
        double arc = fix.speed * query.getAheadSeconds() / RADIUS_METERS;
        double heading = Math.toRadians(fix.heading);
        double from = Math.toRadians(fix.latE7 / 1e7);
        double lat = Math.asin(Math.sin(from) * Math.cos(arc) + Math.cos(from) * Math.sin(arc) * Math.cos(heading));
        double lon = Math.toRadians(fix.lonE7 / 1e7)
                + Math.atan2(
                        Math.sin(heading) * Math.sin(arc) * Math.cos(from),
                        Math.cos(arc) - Math.sin(from) * Math.sin(lat));
        double centerLat = Math.toRadians(
                query.hasCircle()
                        ? query.getCircle().getLat()
                        : query.getNearest().getLat());
        double north = Math.sin((lat - centerLat) / 2);
        double east = Math.sin((lon
                        - Math.toRadians(
                                query.hasCircle()
                                        ? query.getCircle().getLon()
                                        : query.getNearest().getLon()))
                / 2);
        return 2
                * RADIUS_METERS
                * Math.asin(Math.sqrt(north * north + Math.cos(lat) * Math.cos(centerLat) * east * east));
    }

    private static boolean holds(Range range, double value) {
        return (!range.hasMin() || value >= range.getMin()) && (!range.hasMax() || value <= range.getMax());
    }
}
