package io.starling.index;

import io.starling.api.Members;
import io.starling.api.v1.Area;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Include;
import io.starling.api.v1.Member;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Range;
import io.starling.api.v1.Ring;
import io.starling.model.ObjectState;
import io.starling.model.SpacePrefix;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Projection;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a query by judging every object. It shares only the distance and the projection with the index. */
final class FullScan {
    private FullScan() {}

    static List<Member> answer(Query query, double reachMeters, Collection<Report> fleet, long snapshot) {
        List<Member> members = new ArrayList<>();
        Projection at = new Projection();
        for (Report report : fleet) {
            if (!admits(query, report) || isTooOld(query.getFilter(), report, snapshot)) {
                continue;
            }
            boolean moving = report.speedMicros() > 0 && report.headingE7() != ObjectState.NO_HEADING;
            double travel = moving ? Math.min(report.speedMicros() * 1e-6, 70) * query.getAheadSeconds() : 0;
            at.travel(report.lonE7(), report.latE7(), report.headingE7(), travel);
            double meters = metersIfInside(query, reachMeters, at);
            if (meters >= 0) {
                members.add(member(report, meters, query.getIncludeList()));
            }
        }
        members.sort(Members.RANK);
        return query.hasNearest()
                ? members.subList(0, Math.min(members.size(), query.getNearest().getK()))
                : members;
    }

    private static boolean admits(Query query, Report report) {
        Filter filter = query.getFilter();
        return SpacePrefix.spaceOf(filter) == report.space()
                && filter.getAllList().stream().allMatch(report::has)
                && (filter.getAnyCount() == 0 || filter.getAnyList().stream().anyMatch(report::has))
                && filter.getNoneList().stream().noneMatch(report::has)
                && filter.getWhereList().stream()
                        .allMatch(range -> holds(range, report.fields().get(range.getField())))
                && !query.getExcludeList().contains(report.id())
                && Integer.toUnsignedLong(HashCommon.murmurHash3(report.key())) % Math.max(1, query.getSampleOneIn())
                        == 0;
    }

    private static boolean isTooOld(Filter filter, Report report, long snapshot) {
        long ageMs = (snapshot - report.reported()) / 1000;
        return filter.hasMaxAgeSeconds() && ageMs / 1e3 > filter.getMaxAgeSeconds();
    }

    private static boolean holds(Range range, @Nullable Double value) {
        return value != null
                && !(range.hasMin() && value < range.getMin())
                && !(range.hasMax() && value > range.getMax());
    }

    private static double metersIfInside(Query query, double reachMeters, Projection at) {
        if (query.hasNearest()) {
            var nearest = query.getNearest();
            if (nearest.hasWithin() && !covers(nearest.getWithin(), at)) {
                return -1;
            }
            double meters = meters(nearest.getLon(), nearest.getLat(), at);
            return meters > reachMeters || (nearest.hasMaxMeters() && meters > nearest.getMaxMeters()) ? -1 : meters;
        }
        if (query.hasCircle()) {
            double meters = meters(query.getCircle().getLon(), query.getCircle().getLat(), at);
            return meters > query.getCircle().getMeters() ? -1 : meters;
        }
        return covers(query.getWithin(), at) ? 0 : -1;
    }

    private static boolean covers(Area area, Projection at) {
        long x = Math.round(at.lonE7());
        long y = Math.round(at.latE7());
        return area.getPolygonsList().stream().anyMatch(polygon -> covers(polygon, x, y));
    }

    private static double meters(double lon, double lat, Projection at) {
        return Sphere.meters(Degrees.toE7(lon), Degrees.toE7(lat), at.lonE7(), at.latE7());
    }

    private static boolean covers(Polygon polygon, long x, long y) {
        if (Math.abs(y) == 900_000_000) {
            var outer = polygon.getRings(0);
            for (int i = 1; i < outer.getLonLatCount(); i += 2) {
                if (Degrees.toE7(outer.getLonLat(i)) == y) {
                    return true;
                }
            }
            return false;
        }
        return coversOnPaper(polygon, x, y) || (Math.abs(x) == 1_800_000_000 && coversOnPaper(polygon, -x, y));
    }

    private static boolean coversOnPaper(Polygon polygon, long x, long y) {
        return side(polygon.getRings(0), x, y) >= 0
                && polygon.getRingsList().stream().skip(1).allMatch(hole -> side(hole, x, y) <= 0);
    }

    /** Returns 1 inside, 0 on the ring and -1 outside, by a ray to the north. */
    private static int side(Ring ring, long x, long y) {
        int side = -1;
        for (int i = 0; i + 2 < ring.getLonLatCount(); i += 2) {
            long ax = Degrees.toE7(ring.getLonLat(i)) - x;
            long ay = Degrees.toE7(ring.getLonLat(i + 1)) - y;
            long bx = Degrees.toE7(ring.getLonLat(i + 2)) - x;
            long by = Degrees.toE7(ring.getLonLat(i + 3)) - y;
            if (Long.signum(ax) * Long.signum(bx) > 0) {
                continue;
            }
            int turn = product(ax, by).compareTo(product(bx, ay));
            if (turn == 0 && Long.signum(ay) * Long.signum(by) <= 0) {
                return 0;
            }
            if (ax <= 0 ? bx > 0 && turn < 0 : turn > 0) {
                side = -side;
            }
        }
        return side;
    }

    private static BigInteger product(long a, long b) {
        return BigInteger.valueOf(a).multiply(BigInteger.valueOf(b));
    }

    private static Member member(Report report, double meters, List<Include> includes) {
        var member = Member.newBuilder();
        if (includes.contains(Include.FIELDS)) {
            member.getFieldsBuilder().putAllValues(report.fields());
        }
        if (includes.contains(Include.SPEED) && report.speedMicros() >= 0) {
            member.setSpeed(report.speedMicros() / 1e6);
        }
        if (includes.contains(Include.HEADING) && report.headingE7() != ObjectState.NO_HEADING) {
            member.setHeading((report.headingE7() + (report.headingE7() < 0 ? 3_600_000_000L : 0)) / 1e7);
        }
        return member.setKey(report.key())
                .setId(report.id())
                .setEpoch(report.epoch())
                .setSeq(report.seq())
                .setLonE7(report.lonE7())
                .setLatE7(report.latE7())
                .setMeters(meters)
                .setReported(report.reported())
                .addAllTags(report.tags())
                .addAllMarks(report.marks())
                .build();
    }
}
