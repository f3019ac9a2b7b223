package io.starling.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.starling.bench.Plans;
import io.starling.bench.city.City;
import io.starling.bench.oracle.Verdict;
import io.starling.bench.plan.Scenario;
import io.starling.bench.record.Finding;
import io.starling.bench.record.Measurements;
import io.starling.bench.record.Sample;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FiguresTest {
    private static final City CITY = Plans.city(1, Scenario.OVERLOAD, 0.0005);

    @Test
    void oneBadSecondShowsInTheWorstWindowAndTheFarTail() {
        Timeline timeline = steady(10);
        timeline.begin(Wait.FRESHNESS, 70, 200);
        JsonNode freshness = figures(timeline).get("freshnessMs");
        assertThat(freshness.get("p99").asDouble()).isEqualTo(10);
        assertThat(freshness.get("p999").isNull()).isTrue();
        assertThat(freshness.get("worstWindowP99").isNull()).isTrue();
        assertThat(Summary.of(figures(timeline))).contains("p99 10.0, p99.9 never");
    }

    @Test
    void theWarmUpDoesNotCount() {
        Timeline timeline = steady(10);
        timeline.begin(Wait.FRESHNESS, 19.9, 1_000_000);
        JsonNode figures = figures(timeline);
        assertThat(figures.at("/freshnessMs/p999").asDouble()).isEqualTo(10);
        assertThat(figures.get("window").toString()).isEqualTo("[1020000,1080000]");
    }

    @Test
    void partsAddUp() {
        Timeline slow = steady(90);
        slow.begin(Wait.ACK, 61.45, 1);
        JsonNode figures = figures(steady(10), steady(10), slow);
        assertThat(figures.get("updatesPerSecond").asInt()).isEqualTo(3000);
        assertThat(figures.at("/freshnessMs/p50").asDouble()).isEqualTo(10);
        assertThat(figures.at("/freshnessMs/p99").asDouble()).isBetween(90.0, 91.0);
        assertThat(figures.at("/overload/freshAgainMs").asDouble()).isEqualTo(1500);
    }

    @Test
    void namesTheWaitsThatWereMissedOutsideAnOverload() {
        Timeline timeline = steady(10);
        timeline.begin(Wait.ACK, 62.9, 1);
        assertThat(figures(timeline).get("meetsWaits").asBoolean()).isTrue();
        timeline.begin(Wait.ONE_SHOT, 63, 1);
        timeline.end(Wait.ONE_SHOT, 63, 51_000_000, 1);
        timeline.begin(Wait.FRESHNESS, 25, 200);
        JsonNode figures = figures(timeline);
        assertThat(figures.get("meetsWaits").asBoolean()).isFalse();
        assertThat(figures.get("missedWaits"))
                .map(JsonNode::asText)
                .containsExactly("freshnessP999", "oneShotP99", "worstWindowP99");
        assertThat(figures.get("longestWriteMs").isNull()).isTrue();
    }

    @Test
    void aFaultShowsAsCitySecondsAndAsTheTimeFromWhichTheWaitsAreMet() {
        Timeline timeline = steady(10);
        for (int tenth = 0; tenth < 15; tenth++) {
            timeline.at(30).count(Count.STALE_QUERY_MICROS, 100_000 * 400);
            timeline.begin(Wait.FRESHNESS, 30.2 + tenth / 10.0, 50);
        }
        JsonNode figures = figures(timeline);
        assertThat(figures.get("citySeconds").asDouble()).isEqualTo(0.6);
        assertThat(figures.get("troubleMs")).hasToString("[[10200,11700]]");
        assertThat(figures.get("waitsMetFromMs").asDouble()).isEqualTo(11_700);
    }

    @Test
    void saysInHowManyMeasuredSecondsTheClientWasAtALimit() {
        Timeline timeline = steady(10);
        timeline.at(19).count(Count.BUSIEST_CLIENT_THREAD_MICROS, 990_000);
        timeline.at(30).count(Count.BUSIEST_CLIENT_THREAD_MICROS, 600_000);
        assertThat(figures(timeline, timeline).get("clientWasLimit").asBoolean())
                .isFalse();
        timeline.at(31).count(Count.BUSIEST_CLIENT_THREAD_MICROS, 990_000);
        timeline.at(32).count(Count.BUSIEST_CLIENT_THREAD_MICROS, 990_000);
        timeline.begin(Wait.GENERATOR_LAG, 40, 1);
        timeline.end(Wait.GENERATOR_LAG, 40, 80_000_000, 1);
        assertThat(Summary.of(figures(timeline)))
                .contains("true: the generator was late for 1 s, a thread full for 2 s, the machine for 0 s");
    }

    @Test
    void queriesThatAreAskedLateCountAsTheClientsLimit() {
        Timeline timeline = steady(10);
        timeline.record(Wait.GENERATOR_LAG, 40, 1_000_000, 2_000_000);
        timeline.record(Wait.ASKER_LAG, 40, 80_000_000, 100);
        assertThat(figures(timeline).at("/clientLimitSeconds/generatorLate").asInt())
                .isEqualTo(1);
    }

    @Test
    void namesTheBusiestThreadOfEachKindInAnyPart() {
        Timeline one = steady(10);
        Timeline other = steady(10);
        one.at(19).countThread("reports", 990_000);
        one.at(30).countThread("reports", 600_000);
        one.at(30).countThread("reports", 100_000);
        other.at(30).countThread("reports", 300_000);
        other.at(31).countThread("reports", 600_000);
        other.at(31).countThread("idler", 10);
        other.at(31).count(Count.CLIENT_STEAL_MICROS, 6_000_000);
        assertThat(Summary.of(figures(one, other)))
                .contains("Busiest       reports 0.02/0.6 of a core")
                .contains("withheld by the host 0.1 (6.0 in the worst second)");
    }

    private static Timeline steady(int millis) {
        Timeline timeline = new Timeline();
        for (int second = 0; second < CITY.plan().endSecond(); second++) {
            timeline.at(second).count(Count.APPLIED, 1000);
            for (int tenth = 0; tenth < 10; tenth++) {
                double due = second + tenth / 10.0;
                timeline.begin(Wait.FRESHNESS, due, 100);
                timeline.end(Wait.FRESHNESS, due, millis * 1_000_000L, 100);
                timeline.countStale(due, 100_000, 1000, 0);
            }
        }
        return timeline;
    }

    @Test
    void aFailedCountFailsTheRunUnderItsOwnName() {
        var uncounted = new Verdict(Map.of(Sample.Kind.forNumber(0), 5L), Map.of(Finding.Kind.NO_CENSUS, 1L), -1, 0);
        JsonNode figures = figures(uncounted, steady(10));
        assertThat(figures.get("wrong").asInt()).isZero();
        assertThat(Summary.of(figures)).endsWith("0 wrong. FAILED: the fleet could not be counted");
        assertThat(uncounted.passes()).isFalse();
        assertThat(new Verdict(uncounted.checkedByKind(), Map.of(), 9, 0).passes())
                .isTrue();
    }

    private static JsonNode figures(Timeline... parts) {
        return figures(new Verdict(Map.of(), Map.of(), 0, 0), parts);
    }

    private static JsonNode figures(Verdict verdict, Timeline... parts) {
        var measurements = Arrays.stream(parts)
                .map(part -> Measurements.newBuilder()
                        .setStartMillis(1_000_000)
                        .addAllSeconds(part.encode(CITY.plan().endSecond()))
                        .build())
                .toList();
        return new Figures(CITY, measurements).toJson(verdict);
    }
}
