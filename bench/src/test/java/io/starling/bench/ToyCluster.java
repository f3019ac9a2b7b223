package io.starling.bench;

import io.starling.api.Members;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Ids;
import io.starling.bench.city.Plan;
import io.starling.bench.oracle.Evidence;
import io.starling.bench.oracle.Fates;
import io.starling.bench.oracle.Headcount;
import io.starling.bench.oracle.Samples;
import io.starling.bench.record.Acks;
import io.starling.bench.record.Sample;
import java.awt.geom.Path2D;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A cluster that answers by a full scan, with other formulas than the oracle's. Tests falsify its answers. */
public final class ToyCluster {
    public static final long START = 1_800_000_000_000_000L;

    private static final double RADIUS_METERS = 6_371_008.8;

    private final City city;
    private final Fleet fleet;
    private final Evidence evidence;

    /** By round and object, the snapshot that truly applied the report. */
    private final List<long[]> applied = new ArrayList<>();

    public ToyCluster(City city, Evidence evidence) {
        this.city = city;
        this.fleet = city.fleet();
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
            for (int slice = 0; slice < fleet.slices(); slice++) {
                int first = fleet.firstOf(slice);
                Acks unknown = Fates.unknown(slice, round, snapshotAt(fleet.dueTime(slice, round)));
                evidence.sending(unknown);
                evidence.settled(Fates.settle(unknown, fleet.firstOf(slice + 1) - first, report -> {
                    long snapshot = unknown.getFloor() + 10_000L * random.nextInt(1, 4);
                    double luck = random.nextDouble();
                    boolean refused = luck >= 1 - refusedShare;
                    truth[first + report] = refused || luck < unknownShare / 2 ? Long.MAX_VALUE : snapshot;
                    return refused ? Fates.NEVER : (luck < unknownShare ? Fates.UNKNOWN : snapshot);
                }));
            }
        }
    }

    /** Changes when a report was applied, without telling the client. */
    public void tamper(int object, int round, long snapshot) {
        applied.get(round)[object] = snapshot;
    }

    public List<Member> answer(Query query, long snapshot) {
        Path2D.Double area = new Path2D.Double();
        if (query.hasWithin()) {
            List<Double> ring = query.getWithin().getPolygons(0).getRings(0).getLonLatList();
            area.moveTo(ring.get(0) * 1e7, ring.get(1) * 1e7);
            for (int i = 2; i < ring.size(); i += 2) {
                area.lineTo(ring.get(i) * 1e7, ring.get(i + 1) * 1e7);
            }
        }
        List<Member> members = new ArrayList<>();
        Fix fix = new Fix();
        for (int object = 0; object < fleet.size(); object++) {
            int round = applied.size() - 1;
            while (round >= 0 && applied.get(round)[object] > snapshot) {
                round--;
            }
            if (round < 0 || snapshot >= applied.get(round)[object] + Plan.TTL_SECONDS * 1_000_000L) {
                continue;
            }
            fleet.report(object, fleet.dueTime(fleet.sliceOf(object), round), fix);
            List<String> tags = Fleet.TAG_SETS.get(fix.tagSet);
            if (tags.containsAll(query.getFilter().getAllList())
                    && (query.hasNearest() || area.intersects(fix.lonE7 - 1e-4, fix.latE7 - 1e-4, 2e-4, 2e-4))) {
                members.add(Member.newBuilder()
                        .setIdBytes(Ids.of(object))
                        .setEpoch(city.plan().epoch())
                        .setSeq(round)
                        .setLonE7(fix.lonE7)
                        .setLatE7(fix.latE7)
                        .setMeters(query.hasNearest() ? haversine(query, fix) : 0)
                        .setReported(applied.get(round)[object])
                        .addAllTags(tags)
                        .build());
            }
        }
        members.sort(Members.RANK);
        int size =
                query.hasNearest() ? Math.min(members.size(), query.getNearest().getK()) : members.size();
        return new ArrayList<>(members.subList(0, size));
    }

    public void tell(Query query, long snapshot, List<Member> members) {
        Samples.submit(
                Sample.newBuilder().setName("test").setQuery(query).setSnapshot(snapshot), members, city, evidence);
    }

    /** Answers random standing queries truly, at random times up to the given one. */
    public void tellTruths(int answers, double untilTime) {
        SplittableRandom random = new SplittableRandom(answers);
        for (int i = 0; i < answers; ) {
            double time = random.nextDouble(untilTime);
            if (evidence.wants(snapshotAt(time))) {
                Query query = city.questions()
                        .standing(random.nextInt(city.questions().seats()), i++, time)
                        .query();
                tell(query, snapshotAt(time), answer(query, snapshotAt(time)));
            }
        }
    }

    public void count(long snapshot) {
        Headcount count = new Headcount(city, evidence);
        for (City.Bounds tile : count.tiles()) {
            count.add(Answer.newBuilder()
                    .setSnapshot(snapshot)
                    .addAllMembers(answer(Headcount.queryOf(tile), snapshot))
                    .build());
        }
        count.submit();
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
        double centerLat = Math.toRadians(query.getNearest().getLat());
        double north = Math.sin((lat - centerLat) / 2);
        double east = Math.sin((lon - Math.toRadians(query.getNearest().getLon())) / 2);
        return 2
                * RADIUS_METERS
                * Math.asin(Math.sqrt(north * north + Math.cos(lat) * Math.cos(centerLat) * east * east));
    }
}
