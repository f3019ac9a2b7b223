package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real watch threads, and a caller that changes queries meanwhile. What is asserted here holds whichever way their races end. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WatchRacesTest {
    private static final Query QUERY = Queries.nearest(13.4, 52.5, 1).build();
    private static final int QUERIES = 300;

    private final ScriptedGateway gateway = ScriptedGateway.onLoopback();
    private final Feeder feeder = new Feeder(List.of(gateway));
    private final Queue<String> faults = new ConcurrentLinkedQueue<>();
    private final AtomicInteger moved = new AtomicInteger();
    private final Random random = new Random(1);
    private final StandingQuery[] queries = new StandingQuery[QUERIES];
    private final long[] versions = new long[QUERIES];

    @AfterEach
    void closeGateway() {
        gateway.close();
    }

    @Test
    void eachQueryKeepsItsOrderWhileItIsReadReplacedAndPassedToAnotherThread() {
        var options = ClientOptions.servers(gateway.address).concurrentListeners(true);
        options.settings.mostWatchThreads = 4;
        try (StarlingClient client = StarlingClient.connect(options)) {
            IntStream.range(0, QUERIES).forEach(number -> start(client, number));
            while (moved.get() < QUERIES / 10) {
                long snapshot = feeder.round(true);
                // So that the threads are never idle, and yet no backlog grows.
                do {
                    disturb(client, random.nextInt(QUERIES));
                    feeder.round(false);
                    LockSupport.parkNanos(1_000_000);
                } while (IntStream.range(0, QUERIES)
                                .filter(number -> queries[number].exactThrough() < snapshot)
                                .count()
                        > QUERIES / 10);
            }
            List<String> names = IntStream.range(0, QUERIES)
                    .mapToObj(number -> "q" + number)
                    .sorted()
                    .toList();
            long last = feeder.round(true);
            while (!IntStream.range(0, QUERIES).allMatch(number -> isCurrent(number, last))
                    || !feeder.namesByStream().stream()
                            .flatMap(List::stream)
                            .sorted()
                            .toList()
                            .equals(names)) {
                feeder.round(false);
                LockSupport.parkNanos(10_000_000);
            }
        }
        assertThat(faults).isEmpty();
    }

    @Test
    void listenersTakeTurnsOnSeveralThreads() {
        var options = ClientOptions.servers(gateway.address).watchThreads(3).concurrentListeners(false);
        var inside = new AtomicInteger();
        var told = new AtomicInteger();
        try (StarlingClient client = StarlingClient.connect(options)) {
            for (int number = 0; number < QUERIES; number++) {
                client.watch("q" + number, QUERY, (query, changes) -> {
                    if (inside.incrementAndGet() > 1) {
                        faults.add(query.name() + " was told beside another");
                    }
                    LockSupport.parkNanos(100_000);
                    inside.decrementAndGet();
                    told.incrementAndGet();
                });
            }
            while (told.get() < 3 * QUERIES) {
                feeder.round(true);
                LockSupport.parkNanos(50_000_000);
            }
        }
        assertThat(faults).isEmpty();
    }

    private void start(StarlingClient client, int number) {
        queries[number] = client.watch("q" + number, QUERY, new SlowListener());
        versions[number] = 1;
    }

    private void disturb(StarlingClient client, int number) {
        switch (random.nextInt(20)) {
            case 0 -> start(client, number);
            case 1 -> {
                queries[number].close();
                start(client, number);
            }
            case 2, 3, 4, 5 -> versions[number] = queries[number].replace(QUERY);
            default -> {
                long before = queries[number].exactThrough();
                QueryResult result = queries[number].result();
                assertThat(result.snapshot()).isGreaterThanOrEqualTo(before);
                assertThat(result.members()).hasSize(result.version() == 0 ? 0 : 1);
            }
        }
    }

    private boolean isCurrent(int number, long snapshot) {
        QueryResult result = queries[number].result();
        return result.version() == versions[number] && result.members().get(0).getSeq() >= snapshot;
    }

    private final class SlowListener implements WatchListener {
        private final AtomicInteger inside = new AtomicInteger();
        private long snapshot;
        private long thread;

        @Override
        public void onResult(StandingQuery query, Changes changes) {
            if (inside.incrementAndGet() > 1 || changes.snapshot() < snapshot) {
                faults.add(query.name() + " heard of " + changes.snapshot() + " during or after " + snapshot);
            }
            if (thread != 0 && thread != Thread.currentThread().getId()) {
                moved.incrementAndGet();
            }
            thread = Thread.currentThread().getId();
            snapshot = changes.snapshot();
            LockSupport.parkNanos(100_000);
            inside.decrementAndGet();
        }

        @Override
        public void onError(StandingQuery query, StarlingException error) {
            faults.add(query.name() + " failed: " + error);
        }
    }
}
