package io.starling.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.starling.bench.Plans;
import io.starling.bench.city.Plan;
import io.starling.bench.city.Scenario;
import io.starling.bench.oracle.Verdict;
import io.starling.bench.record.Measurements;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FiguresTest {
    private static final Plan PLAN = Plans.city(1, Scenario.OVERLOAD, 0.0005).plan();

    @Test
    void oneBadSecondShowsInTheWorstWindowAndTheFarTail() {
        Timeline timeline = steady(10);
        timeline.at(50).begin(Wait.FRESHNESS, 200);
        JsonNode freshness = figures(timeline).get("freshnessMs");
        assertThat(freshness.get("p99").asDouble()).isEqualTo(10);
        assertThat(freshness.get("p999").isNull()).isTrue();
        assertThat(freshness.get("worstWindowP99").isNull()).isTrue();
        assertThat(Summary.of(figures(timeline))).contains("p99 10.0, p99.9 never");
    }

    @Test
    void theWarmUpDoesNotCount() {
        Timeline timeline = steady(10);
        timeline.at(19.9).begin(Wait.FRESHNESS, 1_000_000);
        JsonNode figures = figures(timeline);
        assertThat(figures.at("/freshnessMs/p999").asDouble()).isEqualTo(10);
        assertThat(figures.get("window").toString()).isEqualTo("[1020000,1080000]");
    }

    @Test
    void partsAddUp() {
        Timeline slow = steady(90);
        slow.at(61).count(Count.LAST_TROUBLE_MICROS, 61_500_000);
        JsonNode figures = figures(steady(10), steady(10), slow);
        assertThat(figures.get("updatesPerSecond").asInt()).isEqualTo(3000);
        assertThat(figures.at("/freshnessMs/p50").asDouble()).isEqualTo(10);
        assertThat(figures.at("/freshnessMs/p99").asDouble()).isBetween(90.0, 91.0);
        assertThat(figures.at("/overload/freshAgainMs").asDouble()).isEqualTo(1500);
    }

    private static Timeline steady(int millis) {
        Timeline timeline = new Timeline();
        for (int second = 0; second < PLAN.endSecond(); second++) {
            timeline.at(second).count(Count.APPLIED, 1000);
            timeline.at(second).begin(Wait.FRESHNESS, 1000);
            timeline.at(second).end(Wait.FRESHNESS, millis * 1_000_000L, 1000);
        }
        return timeline;
    }

    private static JsonNode figures(Timeline... parts) {
        var measurements = Arrays.stream(parts)
                .map(part -> Measurements.newBuilder()
                        .setStartMillis(1_000_000)
                        .addAllSeconds(part.encode(PLAN.endSecond()))
                        .build())
                .toList();
        return new Figures(PLAN, measurements).toJson(new Verdict(Map.of(), Map.of(), 0));
    }
}
