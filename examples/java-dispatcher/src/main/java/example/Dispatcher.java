package example;

import io.starling.api.v1.Filter;
import java.util.Map;
import io.starling.api.v1.Member;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.Write;
import io.starling.client.Changes;
import io.starling.client.Queries;
import io.starling.client.QueryResult;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingClient;
import io.starling.client.WatchListener;
import io.starling.client.WriteResult;
import io.starling.client.Writes;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Five riders race for three cars. Each watches the nearest free ones that fit its trip, claims one, rides and releases it. */
public final class Dispatcher {
    private static final double LON = -73.9855;
    private static final double LAT = 40.7580;
    private static final Duration LEASE = Duration.ofSeconds(30);

    /** Only its holder can renew or release it. */
    private record Claim(String car, String holder) {}

    private final StarlingClient starling;

    private Dispatcher(StarlingClient starling) {
        this.starling = starling;
    }

    public static void main(String[] args) throws Exception {
        ExecutorService riders = Executors.newCachedThreadPool();
        try (var starling = StarlingClient.connect(args.length > 0 ? args[0] : "127.0.0.1:7000")) {
            var dispatcher = new Dispatcher(starling);
            IntStream.rangeClosed(1, 3).forEach(dispatcher::reportCar);
            List<Callable<String>> rides = IntStream.rangeClosed(1, 5)
                    .<Callable<String>>mapToObj(number -> () -> dispatcher.ride("rider-" + number, number, 10.0 * number))
                    .toList();
            for (Future<String> ride : riders.invokeAll(rides)) {
                System.out.println(ride.get());
            }
        } finally {
            riders.shutdown();
        }
    }

    private void reportCar(int number) {
        write(Writes.update("cab-" + number, System.currentTimeMillis(), LON + number * 0.001, LAT)
                .setTags(Writes.tags("free"))
                .setFields(Writes.fields(Map.of("seats", 2 * number, "battery", 30 * number)))
                .setTtlSeconds(60)
                .build());
    }

    private String ride(String rider, int seats, double battery) throws InterruptedException {
        Filter.Builder fits = Queries.having("free")
                .addWhere(Queries.atLeast("seats", seats))
                .addWhere(Queries.atLeast("battery", battery));
        Claim claim = claimNearest(rider, fits);
        Thread.sleep(200);
        if (!write(Writes.renewHeld(claim.car(), claim.holder(), LEASE))) {
            return rider + " lost " + claim.car();
        }
        write(Writes.releaseHeld(claim.car(), "claimed", claim.holder()));
        return rider + " rode in " + claim.car();
    }

    private Claim claimNearest(String rider, Filter.Builder fits) throws InterruptedException {
        Query nearestFree = Queries.nearest(LON, LAT, 5, 3000)
                .setFilter(fits.clone().addNone("claimed"))
                .build();
        var news = new News();
        try (StandingQuery cars = starling.watch(rider, nearestFree, news)) {
            while (news.await()) {
                QueryResult result = cars.result();
                for (Member car : result.stale() ? List.<Member>of() : result.members()) {
                    // Other riders see the same car in results just as exact. Only the claim settles who gets it.
                    String holder = UUID.randomUUID().toString();
                    if (write(Writes.hold(car.getId(), "claimed", fits, holder, LEASE))) {
                        return new Claim(car.getId(), holder);
                    }
                }
            }
        }
        throw new IllegalStateException("No car for " + rider);
    }

    /** Returns false for a claim that lost. The client has already retried whatever was refused or unknown. */
    private boolean write(Write write) {
        WriteResult result = starling.write(write).join();
        if (!result.isApplied() && result.outcome() != Outcome.CONFLICT) {
            throw new IllegalStateException(write.getId() + ": " + result);
        }
        return result.isApplied();
    }

    /** A listener must not block, so this one only wakes the rider's own thread. */
    private static final class News implements WatchListener {
        private final Semaphore signals = new Semaphore(0);

        @Override
        public void onResult(StandingQuery query, Changes changes) {
            signals.release();
        }

        @Override
        public void onStale(StandingQuery query, boolean stale) {
            signals.release();
        }

        boolean await() throws InterruptedException {
            return signals.tryAcquire(30, TimeUnit.SECONDS);
        }
    }
}
