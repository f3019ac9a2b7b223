package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.index.results.Helpers;
import io.starling.index.results.PartialSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.function.Consumer;

/**
 * Shares out however little work among real threads. A race needs luck to show, so it also checks that they change nothing
 * but their own desks and queries.
 */
final class RealHelpers implements Helpers {
    private static final int MOST_THREADS = 4;

    int shares;

    private final CheckedRegion region;
    private final Random random;

    RealHelpers(CheckedRegion region, long seed) {
        this.region = region;
        random = new Random(seed);
    }

    @Override
    public int threadsFor(long nanos) {
        return 1 + random.nextInt(MOST_THREADS);
    }

    @Override
    public void share(int jobs, int threads, Job job) {
        shares++;
        Map<String, Long> before = SharedState.of(region.index);
        var together = new Phaser(threads);
        List<CompletableFuture<Recording>> running = new ArrayList<>();
        for (int thread = 0; thread < threads; thread++) {
            int own = thread;
            running.add(CompletableFuture.supplyAsync(
                    () -> {
                        var recording = new Recording();
                        together.arriveAndAwaitAdvance();
                        for (int number = own; number < jobs; number += threads) {
                            job.run(number, own, recording);
                        }
                        return recording;
                    },
                    task -> new Thread(task).start()));
        }
        running.forEach(each -> each.join().calls.forEach(call -> call.accept(region)));
        assertThat(SharedState.of(region.index)).containsExactlyInAnyOrderEntriesOf(before);
    }

    private static final class Recording implements PartialSink {
        final List<Consumer<PartialSink>> calls = new ArrayList<>();

        @Override
        public void partial(long tag, int count, double meters, boolean complete, byte[] change, int at, int length) {
            byte[] copy = Arrays.copyOfRange(change, at, at + length);
            calls.add(sink -> sink.partial(tag, count, meters, complete, copy, 0, length));
        }

        @Override
        public void pieceEnded(long tag) {
            calls.add(sink -> sink.pieceEnded(tag));
        }

        @Override
        public void putOff(long tag) {
            calls.add(sink -> sink.putOff(tag));
        }

        @Override
        public void refused(long tag) {
            calls.add(sink -> sink.refused(tag));
        }
    }
}
