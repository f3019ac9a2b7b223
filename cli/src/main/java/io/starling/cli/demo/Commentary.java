package io.starling.cli.demo;

import io.starling.api.v1.Member;
import io.starling.bench.city.City;
import io.starling.bench.measure.Count;
import io.starling.bench.measure.Span;
import io.starling.bench.measure.Timeline;
import io.starling.bench.measure.Wait;
import io.starling.bench.oracle.Oracle;
import io.starling.bench.oracle.Verdict;
import io.starling.bench.plan.Traits;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.QueryResult;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingClient;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.Collectors;

/** Tells the terminal how the city is doing, and what one rider at the stadium sees. */
final class Commentary implements AutoCloseable {
    private static final int SECONDS_PER_LINE = 2;
    private static final int LINES_PER_HEADING = 20;
    private static final String LINE = "%5s %10s %14s %9s %6s   %s%n";

    /** The city's ids differ in their first few characters. */
    private static final int SHOWN_ID_LENGTH = 4;

    private final City city;
    private final Timeline timeline;
    private final Oracle oracle;
    private final StarlingClient client;
    private final StandingQuery rider;
    private int lines;

    Commentary(List<String> gateways, City city, Timeline timeline, Oracle oracle) {
        this.city = city;
        this.timeline = timeline;
        this.oracle = oracle;
        client = StarlingClient.connect(ClientOptions.servers(gateways));
        var nearestFree = Queries.nearest(city.stadium().lon(), city.stadium().lat(), 3)
                .setFilter(Queries.having(Traits.FREE))
                .build();
        rider = client.watch("rider-at-the-stadium", nearestFree, (query, changes) -> {});
    }

    void onSecond(int second) {
        int played = second + 1 - city.plan().warmupSeconds();
        if (second == 0) {
            System.err.printf(
                    "Filling the city with %,d vehicles and %,d standing queries%n",
                    city.fleet().size(), city.seats().count());
        } else if (played > 0
                && (played % SECONDS_PER_LINE == 0 || played == city.plan().seconds())) {
            // The waits of the second that has just ended are not all over yet.
            print(played, timeline.between(second - SECONDS_PER_LINE, second));
        }
    }

    private void print(int played, Span span) {
        if (lines++ % LINES_PER_HEADING == 0) {
            System.out.printf(
                    LINE, "time", "updates/s", "p99 freshness", "checked", "wrong", "nearest free to the stadium");
        }
        OptionalDouble freshness = span.percentileMs(Wait.FRESHNESS, 99);
        Verdict verdict = oracle.verdict();
        QueryResult result = rider.result();
        System.out.printf(
                LINE,
                played + " s",
                "%,d".formatted(span.get(Count.APPLIED) / SECONDS_PER_LINE),
                freshness.isPresent() ? "%.0f ms".formatted(freshness.getAsDouble()) : "late",
                "%,d".formatted(verdict.checked()),
                verdict.wrong(),
                result.members().stream().map(Commentary::describe).collect(Collectors.joining(", "))
                        + (result.stale() ? " (stale)" : ""));
    }

    private static String describe(Member member) {
        String id = member.getId();
        return "%s at %.0f m".formatted(id.substring(0, Math.min(id.length(), SHOWN_ID_LENGTH)), member.getMeters());
    }

    @Override
    public void close() {
        client.close();
    }
}
