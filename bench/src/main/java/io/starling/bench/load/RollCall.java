package io.starling.bench.load;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Query;
import io.starling.bench.city.City;
import io.starling.bench.city.Timetable;
import io.starling.bench.geometry.Bounds;
import io.starling.bench.geometry.Globe;
import io.starling.bench.oracle.Evidence;
import io.starling.bench.oracle.Headcount;
import io.starling.bench.record.Finding;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Asks who is in the city: nobody before a run, and the whole fleet after it. */
final class RollCall {
    private static final int TILES_AT_ONCE = 8;
    private static final int ATTEMPTS = 4;

    private RollCall() {}

    /** Waits for the objects of an earlier run to expire. The oracle could not account for them. */
    static void awaitEmptyCity(StarlingClient client, City city, Consumer<String> progress) throws IOException {
        Bounds bounds = city.bounds().pieces().get(0);
        Query.Builder anyone = Queries.nearest(bounds.west() / 1e7, bounds.south() / 1e7, 1);
        anyone.getNearestBuilder().setMaxMeters(500_000 + 3 * Globe.METERS_PER_E7 * (bounds.north() - bounds.south()));
        Timetable timetable = city.fleet().timetable();
        int ttlSeconds = IntStream.range(0, timetable.slices())
                .map(timetable::ttlSeconds)
                .max()
                .orElse(0);
        for (int waited = 0; ; waited++) {
            Answer answer;
            try {
                answer = ask(client, anyone.build());
            } catch (CompletionException e) {
                throw new IOException(
                        "The cluster does not answer. "
                                + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                        e);
            }
            if (answer.getMembersCount() == 0) {
                return;
            }
            if (waited > ttlSeconds + 2) {
                throw new IOException("The city already holds objects that do not expire, such as '"
                        + answer.getMembers(0).getId() + "'. Stop what writes them, or use a fresh cluster.");
            }
            if (waited == 0) {
                progress.accept("Waiting up to " + ttlSeconds + " s for the objects of an earlier run to expire");
            }
            LockSupport.parkNanos(1_000_000_000);
        }
    }

    /** Counts this part's share of the tiles. One machine would not be through a large fleet before it expires. */
    static void countFleet(StarlingClient client, City city, Part part, Evidence evidence) {
        Headcount count = new Headcount(city, evidence);
        ExecutorService pool = Executors.newFixedThreadPool(TILES_AT_ONCE);
        try {
            count.tiles(part.index(), part.count()).stream()
                    .map(tile -> CompletableFuture.runAsync(() -> count.add(ask(client, tile)), pool))
                    .toList()
                    .forEach(CompletableFuture::join);
            count.submit();
        } catch (CompletionException e) {
            evidence.found(Finding.Kind.NO_CENSUS, "The fleet could not be counted: " + e.getMessage());
        } finally {
            pool.shutdownNow();
        }
    }

    private static Answer ask(StarlingClient client, Query query) {
        for (int attempt = 1; ; attempt++) {
            try {
                return client.query(query).join();
            } catch (CompletionException e) {
                if (attempt == ATTEMPTS) {
                    throw e;
                }
            }
        }
    }
}
