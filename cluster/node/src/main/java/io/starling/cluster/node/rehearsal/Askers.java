package io.starling.cluster.node.rehearsal;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import io.starling.api.v1.WatchRequest;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.model.geo.Degrees;
import java.util.random.RandomGenerator;

/** A rehearsal's queries, around the middle of the {@link Extras}. Most are riders who want the tag. Nobody reads their results. */
final class Askers implements QueryPort.Subscriber {
    static final int SEATS = 1350;
    static final int SPREAD_E7 = 40_000;

    private static final int AREA_E7 = 10_000;
    private static final int KINDS = 30;

    private final RandomGenerator random;
    private final QueryPort port;
    private final QueryPort.Stream stream;
    private final int[] lons = new int[SEATS];
    private final int[] lats = new int[SEATS];
    private int next;
    private boolean reading = true;

    Askers(RandomGenerator random, QueryPort port) {
        this.random = random;
        this.port = port;
        for (int seat = 0; seat < SEATS; seat++) {
            lons[seat] = random.nextInt(-SPREAD_E7, SPREAD_E7);
            lats[seat] = random.nextInt(-SPREAD_E7, SPREAD_E7);
        }
        stream = port.open(this);
    }

    /** The next so many start, move or end, and with them one more asks once. */
    void ask(int count) {
        WatchRequest.Builder request = WatchRequest.newBuilder().setEager(true).setPacked(true);
        for (int i = 0; i < count; i++, next = (next + 1) % SEATS) {
            if (random.nextInt(8) == 0) {
                request.addOpsBuilder().setUnwatch("seat-" + next);
            }
            request.addOpsBuilder().getWatchBuilder().setName("seat-" + next).setQuery(queryOf(next));
        }
        if (count > 0) {
            stream.submit(request.build());
            port.query(queryOf(random.nextInt(SEATS)), new Unread());
        }
    }

    void setReading(boolean whether) {
        reading = whether;
    }

    void leave() {
        stream.close();
    }

    private Query queryOf(int seat) {
        int kind = seat % KINDS;
        // Those of the first kind share a point.
        int lonE7 = kind == 0 ? SPREAD_E7 / 2 : lons[seat] + random.nextInt(1000);
        int latE7 = kind == 0 ? SPREAD_E7 / 2 : lats[seat] + random.nextInt(1000);
        Query.Builder query = Query.newBuilder();
        if (kind == 1 || kind == 2) {
            query.getWithinBuilder().addPolygonsBuilder().addRings(square(lonE7, latE7));
            return query.build();
        }
        query.getFilterBuilder().addAll(Extras.TAG);
        var nearest = query.getNearestBuilder().setLon(Degrees.fromE7(lonE7)).setLat(Degrees.fromE7(latE7));
        nearest.setK(kind == 3 ? 30 : 4);
        if (kind % 4 == 1) {
            nearest.setMaxMeters(100.0 * kind);
        }
        return query.build();
    }

    private static Ring.Builder square(int west, int south) {
        Ring.Builder ring = Ring.newBuilder();
        for (int corner : new int[] {0, 1, 3, 2, 0}) {
            ring.addLonLat(Degrees.fromE7(west + (corner & 1) * AREA_E7));
            ring.addLonLat(Degrees.fromE7(south + (corner >> 1) * AREA_E7));
        }
        return ring;
    }

    @Override
    public void frame(ByteString frame) {}

    @Override
    public long backlogBytes() {
        return reading ? 0 : Integer.MAX_VALUE;
    }

    @Override
    public void ended(String reason) {
        throw new IllegalStateException("A rehearsal's stream has ended: " + reason);
    }

    private static final class Unread implements Reply<Answers> {
        @Override
        public void done(Answers value) {}

        @Override
        public void unavailable(String reason) {}
    }
}
