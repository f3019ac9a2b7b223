package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.Query;
import io.starling.client.Changes;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingClient;
import io.starling.client.WatchListener;
import io.starling.client.WriteBuffer;
import io.starling.client.WriteResults;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The bench's {@code rush} load through four Java clients for each time that it is multiplied, with each object and query standing for many. All queries
 * are for the two nearest objects, so that in a thinner fleet they still reach only a few hundred metres.
 */
final class City {
    private static final int OBJECTS = 4_000_000;
    private static final int QUERIES = 300_000;
    private static final int MOVES_PER_SECOND = 35_000;
    private static final int ONE_SHOTS_PER_SECOND = 5_000;
    private static final int CLIENTS = 4;
    private static final int HOTSPOTS = 200;

    private static final long TICK_NANOS = millis(5);
    private static final int TICKS_PER_SECOND = 200;
    private static final int TICKS_PER_REPORT = 2 * TICKS_PER_SECOND;

    private record Place(double lon, double lat) {}

    private final World world;
    private final SplittableRandom random;
    private final int standsFor;
    private final int density;
    private final Waits waits;
    private final List<StarlingClient> clients = new ArrayList<>();
    private final List<Place> hotspots = new ArrayList<>();
    private final List<Place> homes = new ArrayList<>();
    private final List<StandingQuery> queries = new ArrayList<>();
    private final List<Place> riders = new ArrayList<>();
    private final WriteBuffer buffer = new WriteBuffer();
    private long ticks;
    private int reporting;

    City(Cluster cluster, int standsFor, int density, Waits waits) {
        this.world = cluster.world;
        this.random = world.random().split();
        this.standsFor = standsFor;
        this.density = density;
        this.waits = waits;
        for (int i = 0; i < HOTSPOTS; i++) {
            hotspots.add(anywhere());
        }
        for (int i = 0; i < density * OBJECTS / standsFor; i++) {
            homes.add(place());
        }
        for (int i = 0; i < density * CLIENTS; i++) {
            clients.add(cluster.connect(ClientOptions::servers));
        }
        reporting = OBJECTS / standsFor;
        tick();
    }

    /** Has this share of the fleet report, and at least that of the plain full load. */
    void growTo(double share) {
        reporting = Math.max(reporting, (int) (Math.min(1, share) * homes.size()));
    }

    /** Starts this share of the queries. */
    void addQueries(double share) {
        var listener = new WatchListener() {
            @Override
            public void onResult(StandingQuery query, Changes changes) {}

            @Override
            public void onStale(StandingQuery query, boolean stale) {
                waits.onStale(query, stale);
            }
        };
        for (long count = Math.round(share * density * QUERIES / standsFor); count > 0; count--) {
            int number = queries.size();
            riders.add(place());
            queries.add(clients.get(number % clients.size())
                    .watch("rider-" + number, nearest(riders.get(number), 2), listener));
        }
    }

    int queryCount() {
        return queries.size();
    }

    private void tick() {
        world.after(TICK_NANOS, this::tick);
        ticks++;
        for (int client = 0; client < clients.size(); client++) {
            report(client);
        }
        for (long count = due(density * MOVES_PER_SECOND); count > 0 && !queries.isEmpty(); count--) {
            int number = random.nextInt(queries.size());
            queries.get(number).replace(nearest(near(riders.get(number), 20), 2));
        }
        for (long count = due(density * ONE_SHOTS_PER_SECOND); count > 0 && !queries.isEmpty(); count--) {
            var unused = clients.get(random.nextInt(clients.size())).query(nearest(place(), 4));
        }
    }

    private void report(int client) {
        buffer.clear();
        int stride = TICKS_PER_REPORT * clients.size();
        for (int i = (int) (ticks % TICKS_PER_REPORT) * clients.size() + client; i < reporting; i += stride) {
            Place place = near(homes.get(i), 20);
            buffer.update("vehicle-of-the-fleet-" + (1_000_000 + i), ticks, place.lon, place.lat)
                    .speed(8)
                    .heading(90)
                    .ttlSeconds(30);
        }
        if (buffer.size() > 0) {
            long dueNanos = world.nanos();
            clients.get(client).write(buffer, results -> onOutcomes(dueNanos, results));
        }
    }

    private void onOutcomes(long dueNanos, WriteResults results) {
        int sample = random.nextInt(results.size());
        if (!results.get(sample).isApplied()) {
            waits.onUnapplied();
        } else if (!queries.isEmpty()) {
            waits.onApplied(dueNanos, results.snapshot(sample), queries.get(random.nextInt(queries.size())));
        }
    }

    private long due(int perSecond) {
        long perSecondTicks = (long) standsFor * TICKS_PER_SECOND;
        return ticks * perSecond / perSecondTicks - (ticks - 1) * perSecond / perSecondTicks;
    }

    /** Half of all places lie around hotspots, whose weights fall with their rank. */
    private Place place() {
        if (random.nextBoolean()) {
            return anywhere();
        }
        return near(hotspots.get((int) Math.pow(HOTSPOTS, random.nextDouble()) - 1), 800);
    }

    private Place anywhere() {
        return new Place(13.4 + random.nextDouble(-0.44, 0.44), 52.5 + random.nextDouble(-0.27, 0.27));
    }

    private Place near(Place centre, double meters) {
        return new Place(
                centre.lon + random.nextGaussian() * meters / 68_000,
                centre.lat + random.nextGaussian() * meters / 111_000);
    }

    private static Query nearest(Place place, int k) {
        return Queries.nearest(place.lon, place.lat, k).build();
    }
}
