package io.starling.bench.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.starling.bench.plan.Askers.Area;
import io.starling.bench.plan.Askers.Nearest;
import io.starling.bench.plan.Traits.Vehicles;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DrawTest {
    private static final List<Traits> DRAWS =
            IntStream.range(0, 300).mapToObj(seed -> draw(seed, 1, 30)).toList();

    @Test
    void everyDrawHasTheFullLoadAndNoMore() {
        for (Traits traits : DRAWS) {
            assertThat(traits.vehicles.stream().mapToInt(Vehicles::count).sum() + traits.crowd.objects())
                    .isLessThanOrEqualTo(6_000_000);
            assertThat(traits.vehicles.stream()
                            .mapToDouble(kind -> kind.count() / kind.everySeconds())
                            .sum())
                    .isCloseTo(2_000_000, within(100.0));
            assertThat(traits.standing.stream().mapToInt(Askers::count).sum()).isCloseTo(300_000, within(40));
        }
    }

    @Test
    void theDrawsReachBothEndsOfEveryRange() {
        assertRange(DRAWS.stream(), traits -> traits.land.towns(), 1, 1000);
        assertRange(DRAWS.stream(), traits -> traits.land.lon(), -180, 180);
        assertRange(DRAWS.stream(), traits -> traits.land.lat(), -85, 85);
        assertRange(DRAWS.stream(), traits -> traits.ids.leastBytes(), 8, 64);
        assertRange(DRAWS.stream(), traits -> traits.crowd.objects(), 0, 50_000);
        assertRange(
                DRAWS.stream(),
                traits -> traits.tags.size() + (traits.ownTags ? 1 : 0) + Math.min(1, traits.fleets.count()),
                1,
                8);
        assertRange(all(traits -> traits.vehicles), Vehicles::everySeconds, 0.5, 30);
        assertRange(shapes(Nearest.class), Nearest::mostK, 1, 100);
        assertRange(shapes(Nearest.class), Nearest::aheadSeconds, 0, 120);
        assertRange(shapes(Area.class).filter(area -> area.corners() > 0), Area::corners, 4, 5000);
        assertRange(shapes(Area.class), Area::stretch, 1, 100);
        assertRange(shapes(Area.class).filter(area -> area.size() < 1), Area::size, 0.002, 0.5);
        assertThat(all(traits -> traits.standing).map(kind -> kind.wish().own()))
                .contains(Wish.Own.values());
        assertThat(all(traits -> traits.standing).map(Askers::place).distinct()).hasSize(5);
        assertThat(DRAWS.stream().map(traits -> traits.incident).distinct()).hasSize(Draw.Incident.values().length);
    }

    @Test
    void aSeedDrawsTheSameAtEveryScaleAndLength() {
        for (int seed = 0; seed < DRAWS.size(); seed++) {
            Traits small = draw(seed, 0.01, 3);
            assertThat(small.tags).isEqualTo(DRAWS.get(seed).tags);
            assertThat(small.standing)
                    .map(Askers::shape)
                    .isEqualTo(
                            DRAWS.get(seed).standing.stream().map(Askers::shape).toList());
            assertThat(small.incident).endsWith("at 40.9 s");
        }
    }

    private static <T> void assertRange(Stream<T> values, ToDoubleFunction<T> trait, double least, double most) {
        var range = values.mapToDouble(trait).summaryStatistics();
        assertThat(List.of(range.getMin(), range.getMax())).containsExactly(least, most);
    }

    private static <T> Stream<T> shapes(Class<T> type) {
        return all(traits -> traits.standing)
                .map(Askers::shape)
                .filter(type::isInstance)
                .map(type::cast);
    }

    private static <T> Stream<T> all(Function<Traits, List<T>> list) {
        return DRAWS.stream().flatMap(traits -> list.apply(traits).stream());
    }

    private static Traits draw(int seed, double scale, int seconds) {
        var crowd = new Plan.Crowd(1, Plan.Visit.STAYS);
        return Scenarios.traitsOf(new Plan(seed, Scenario.MIXED, scale, 1, 40, seconds, 1, crowd, null, 0));
    }
}
