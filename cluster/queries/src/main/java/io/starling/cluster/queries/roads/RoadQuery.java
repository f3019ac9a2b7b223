package io.starling.cluster.queries.roads;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.Road;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Encodings;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Sphere;
import io.starling.roads.Metric;
import io.starling.roads.RoadMap;
import io.starling.roads.Snapper;
import io.starling.roads.Spans;

/**
 * One query by road, on one map. Inside the cluster it is a nearest query that names the map by its hash, and whose
 * distances are {@linkplain Spans spans}. So its plan is made, certified and failed over like any other.
 */
public final class RoadQuery {
    public final Query forRegions;

    final Basis basis;

    final int lonE7;
    final int latE7;

    /** Takes a valid query. */
    public RoadQuery(Query query, RoadMap map) {
        Query.Builder tied = query.toBuilder();
        Nearest.Builder nearest = tied.getNearestBuilder();
        var metric = new Metric(map, nearest.getRoad());
        lonE7 = Degrees.toE7(nearest.getLon());
        latE7 = Degrees.toE7(nearest.getLat());
        boolean offRoad = new Snapper(map).ofRider(lonE7, latE7).length == 0;
        basis = new Basis(
                nearest.getRoad().getMap(), map.hash(), nearest.getRoad().getBy() == Road.By.SECONDS, offRoad);
        nearest.setMaxMeters(offRoad ? 0 : metric.mostSpan()).getRoadBuilder().setMap(RoadMap.text(map.hash()));
        forRegions = tied.build();
    }

    public long hash() {
        return basis.hash();
    }

    /** Each part is converted on the thread that asks for it. */
    public Answers forCaller(Answers parts) {
        return new Answers() {
            @Override
            public long heldBytes() {
                return parts.heldBytes();
            }

            @Override
            public boolean hasNext() {
                return parts.hasNext();
            }

            @Override
            public ByteString next() {
                Answer.Builder part = Encodings.parse(Answer.parser(), parts.next()).toBuilder();
                part.getMembersBuilderList().forEach(RoadQuery.this::convert);
                return part.setMap(forRegions.getNearest().getRoad().getMap())
                        .setOffRoad(basis.offRoad())
                        .build()
                        .toByteString();
            }
        };
    }

    private void convert(Member.Builder member) {
        double cost = Basis.cost(member.getMeters());
        if (basis.timed()) {
            member.setRoadSeconds(cost);
        } else {
            member.setRoadMeters(cost);
        }
        member.setMeters(Sphere.meters(lonE7, latE7, member.getLonE7(), member.getLatE7()));
    }
}
