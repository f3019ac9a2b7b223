package io.starling.bench.load;

import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.bench.city.City;
import io.starling.bench.city.CityFences;
import io.starling.bench.measure.Wait;
import io.starling.bench.oracle.BackgroundCheck;
import io.starling.bench.oracle.EventOracle;
import io.starling.bench.oracle.Evidence;
import io.starling.bench.record.Finding;
import io.starling.client.EventStream;
import io.starling.client.Fences;
import io.starling.client.StarlingException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/** Stores the city's fences, reads and times their events for the oracle, and deletes the fences in the end. */
final class FenceKeeper implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(100);

    final EventOracle oracle;

    private final CityFences fences;
    private final Fences cluster;
    private final Evidence evidence;
    private List<CompletableFuture<Void>> threads = List.of();
    private boolean stored;
    private volatile boolean stopped;

    FenceKeeper(City city, Part part, Fences cluster, Evidence evidence) {
        this.cluster = cluster;
        this.evidence = evidence;
        fences = new CityFences(city);
        oracle = new EventOracle(city, fences, slice -> slice % part.count() == part.index(), evidence);
    }

    void put(Consumer<String> progress) throws IOException {
        progress.accept("Storing %,d fences".formatted(fences.all.size()));
        stored = true;
        Optional<String> failure = changeAll(fence -> FenceOp.newBuilder().setPut(fence));
        if (failure.isPresent()) {
            throw new IOException("The fences could not be stored. " + failure.get());
        }
    }

    void start(Stage stage) {
        threads = List.of(Load.spawn("events", () -> read(stage)), Load.spawn("event-check", () -> checkInTurn(stage)));
    }

    boolean hasRead(long snapshot) {
        return oracle.through() >= snapshot;
    }

    /** Call it when the clock has stopped. It should have read up to this snapshot by then. */
    void stopReading(long snapshot) {
        stopped = true;
        threads.forEach(CompletableFuture::join);
        if (!hasRead(snapshot)) {
            evidence.found(
                    Finding.Kind.WRONG_EVENT,
                    "Events came only through snapshot " + oracle.through() + ", and writes applied until " + snapshot);
        }
    }

    @Override
    public void close() {
        stopped = true;
        if (stored) {
            changeAll(fence -> FenceOp.newBuilder()
                            .setDelete(FenceDelete.newBuilder()
                                    .setName(fence.getName())
                                    .setVersion(fence.getVersion() + 1)))
                    .ifPresent(
                            why -> System.err.println("Some of the fences named bench-N could not be deleted. " + why));
        }
    }

    private void read(Stage stage) {
        try (EventStream stream = cluster.events(fences.channel, EventStream.OLDEST)) {
            while (!stopped) {
                EventsFrame frame = stream.next(POLL);
                if (frame != null) {
                    double now = stage.clock().now();
                    oracle.read(frame, due -> {
                        stage.timeline().begin(Wait.EVENT, due, 1);
                        stage.timeline().end(Wait.EVENT, due, (long) (1e9 * (now - due)), 1);
                    });
                }
            }
        } catch (StarlingException e) {
            evidence.found(Finding.Kind.REJECTED, "The events cannot be read: " + e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Keeps the memory of a long run bounded, and leaves a short one alone. */
    private void checkInTurn(Stage stage) {
        int slices = stage.city().fleet().timetable().slices();
        for (long turn = 0; stage.clock().await(BackgroundCheck.LAG_SECONDS * (1 + (double) turn / slices)); turn++) {
            oracle.checkSettled((int) (turn % slices));
        }
    }

    /** Returns why that failed, if it did. */
    private Optional<String> changeAll(Function<Fence, FenceOp.Builder> change) {
        try {
            List<FenceResult> results = cluster.change(fences.all.stream()
                            .map(change)
                            .map(FenceOp.Builder::build)
                            .toList())
                    .join();
            return results.stream()
                    .filter(result ->
                            result.getOutcome() != Outcome.APPLIED && result.getOutcome() != Outcome.DUPLICATE)
                    .map(result -> "One was " + result.getOutcome() + ". " + result.getError())
                    .findFirst();
        } catch (CompletionException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }
}
