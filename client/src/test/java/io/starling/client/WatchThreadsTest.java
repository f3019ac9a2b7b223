package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.api.v1.WatchFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a client spreads its queries over threads and streams, in rounds of 20 ms. Listeners take time by moving the clock. */
class WatchThreadsTest extends TwoGateways {
    private static final Query QUERY = Queries.nearest(13.4, 52.5, 1).build();
    private static final int ROUND_MILLIS = 20;

    private final Feeder feeder = new Feeder(both);
    private final List<String> oddities = new ArrayList<>();
    private List<StandingQuery> queries = List.of();

    /** How many results take one millisecond, or 0 if they take no time. */
    private int resultsPerMilli;

    private int results;

    @Test
    void aThreadThatNearsFullPassesQueriesOnAndLaterGetsThemBack() {
        StarlingClient client = watch(140, options().concurrentListeners(true));
        resultsPerMilli = 10;
        pass(5000, true);

        assertThat(client.watchMetrics()).hasSize(2).allSatisfy(thread -> {
            assertThat(thread.queries()).isBetween(50, 90);
            assertThat(thread.busy()).isBetween(0.2, 0.5);
        });
        assertEachIsServedOnceAndFresh();
        assertThat(feeder.starts()).as("none has moved twice").isLessThanOrEqualTo(140 + 70);

        resultsPerMilli = 0;
        pass(40_000, true);

        assertThat(client.watchMetrics()).map(WatchMetrics::queries).containsExactly(140);
        assertThat(feeder.namesByStream()).hasSize(2);
        assertEachIsServedOnceAndFresh();
    }

    @Test
    void manyQueriesGetASecondThreadBeforeAnyHasToMove() {
        StarlingClient client = watch(70_000, options());

        assertThat(client.watchMetrics()).map(WatchMetrics::queries).containsExactly(64_000, 6000);
        assertThat(feeder.starts()).as("with the pilot's").isEqualTo(70_001);
        assertEachIsServedOnceAndFresh();
    }

    @Test
    void aFullThreadPassesNothingOnWhileTheHostsAreLate() {
        watch(140, options().concurrentListeners(true));
        feeder.hostsAreLate = true;
        resultsPerMilli = 10;
        pass(3000, true);
        assertThat(feeder.starts()).as("with the pilot's").isEqualTo(141);

        feeder.hostsAreLate = false;
        pass(3000, true);
        assertThat(feeder.starts()).isGreaterThan(160);
    }

    @Test
    void aThreadThatHasFallenBehindPassesQueriesOnThoughAllResultsAreStale() {
        StarlingClient client = watch(140, options().concurrentListeners(true));
        feeder.allAreStale = true;
        resultsPerMilli = 10;
        pass(2000, true);
        assertThat(client.watchMetrics()).map(WatchMetrics::queries).containsExactly(140, 0);

        feeder.leadOfLaterStreams = 1_000_000;
        pass(2000, true);
        assertThat(client.watchMetrics().get(1).queries()).isGreaterThan(20);
    }

    @Test
    void aWarningThatComesWithTheQueriesEndsTheLocalPongsOfTheirNewThread() {
        watch(140, options().concurrentListeners(true));
        feeder.writeIsLate = true;
        resultsPerMilli = 10;
        while (feeder.starts() == 141) {
            pass(ROUND_MILLIS, true);
        }
        pass(2 * ROUND_MILLIS, false);
        time.advance(100);
        assertThat(queries).noneMatch(StandingQuery::isStale);

        for (var stream : first.subscribers) {
            stream.send(WatchFrame.newBuilder()
                    .setProgress(stream.progress(0).clearPong().setStaleBefore(1)));
            time.advance(ROUND_MILLIS);
        }

        assertThat(first.subscribers).hasSize(2);
        assertThat(queries).allMatch(StandingQuery::isStale);
    }

    @Test
    void onePauseStartsNoThread() {
        StarlingClient client = watch(140, options().concurrentListeners(true));
        resultsPerMilli = 1;
        pass(ROUND_MILLIS, true);
        resultsPerMilli = 0;
        pass(2000, true);

        assertThat(client.watchMetrics()).hasSize(1);
    }

    @Test
    void slowListenersThatTakeTurnsShowInTheMetricsAndStartNoThread() {
        StarlingClient client = watch(180, options());
        resultsPerMilli = 10;
        pass(3000, true);

        assertThat(client.watchMetrics())
                .singleElement()
                .satisfies(thread -> assertThat(thread.inListeners()).isBetween(0.8, 1.0));
    }

    @Test
    void aFixedNumberOfThreadsStays() {
        StarlingClient client = watch(140, options().watchThreads(1).concurrentListeners(true));
        resultsPerMilli = 10;
        pass(3000, true);

        assertThat(client.watchMetrics()).hasSize(1);
    }

    @Test
    void aStreamsLagGrowsWhileItIsSilent() {
        StarlingClient client = watch(10, options());
        assertThat(lags(client)).hasSize(2).allMatch(lag -> lag.toMillis() <= 2 * ROUND_MILLIS);

        time.advance(1500);

        assertThat(lags(client)).hasSize(2).allMatch(lag -> lag.toMillis() > 1000);
    }

    @Test
    void manyQueriesGetSeveralStreamsToEachGatewayAndAllFleeInTime() {
        watch(40_000, options());
        assertThat(feeder.namesByStream()).hasSize(4).allMatch(names -> names.size() <= 16_000);

        first.silent = true;
        pass(400, false);
        assertThat(first.subscribers).allMatch(stream -> stream.watches.isEmpty());
        pass(400, false);
        assertEachIsServedOnceAndFresh();

        queries.subList(1000, queries.size()).forEach(StandingQuery::close);
        queries = queries.subList(0, 1000);
        pass(3000, false);
        assertThat(second.subscribers).hasSize(1);
        assertEachIsServedOnceAndFresh();
    }

    private ClientOptions options() {
        ClientOptions options = options(first, second);
        options.settings.mostWatchThreads = 4;
        return options;
    }

    private StarlingClient watch(int count, ClientOptions options) {
        StarlingClient client = connect(options);
        time.advance(100);
        var pilot = client.watch("pilot", QUERY, (query, changes) -> {});
        pass(200, false);
        pilot.close();
        queries = IntStream.range(0, count)
                .mapToObj(number -> client.watch("q" + number, QUERY, new Listener()))
                .toList();
        pass(2000, false);
        return client;
    }

    private void pass(int millis, boolean moves) {
        for (int round = 0; round < millis / ROUND_MILLIS; round++) {
            long endMillis = time.nanos() / 1_000_000 + ROUND_MILLIS;
            feeder.round(moves);
            time.settle();
            time.advance(Math.max(0, endMillis - time.nanos() / 1_000_000));
        }
    }

    private void assertEachIsServedOnceAndFresh() {
        assertThat(feeder.namesByStream().stream()
                        .flatMap(List::stream)
                        .sorted()
                        .toList())
                .isEqualTo(queries.stream().map(StandingQuery::name).sorted().toList());
        assertThat(queries).noneMatch(StandingQuery::isStale);
        assertThat(oddities).isEmpty();
    }

    private static List<Duration> lags(StarlingClient client) {
        return client.watchMetrics().get(0).streams().stream()
                .map(WatchMetrics.Stream::lag)
                .toList();
    }

    private final class Listener implements WatchListener {
        private long snapshot;

        @Override
        public void onResult(StandingQuery query, Changes changes) {
            if (changes.snapshot() <= snapshot || changes.first() != (snapshot == 0)) {
                oddities.add(query.name() + " went from " + snapshot + " to " + changes.snapshot());
            }
            snapshot = changes.snapshot();
            if (resultsPerMilli > 0 && ++results % resultsPerMilli == 0) {
                time.jump(1);
            }
        }

        @Override
        public void onStale(StandingQuery query, boolean stale) {
            oddities.add(query.name() + " turned stale");
        }
    }
}
