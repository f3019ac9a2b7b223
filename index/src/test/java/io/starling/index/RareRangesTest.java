package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.Range;
import io.starling.model.geo.Box;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class RareRangesTest {
    private static final int OBJECTS = 20_000;
    private static final int QUERIES = 400;
    private static final int SPREAD_E7 = 1_000_000;

    /** Costs are counted at fixed prices, so they are the same on every machine. */
    @Test
    void rangesWithBoundsOfTheirOwnThatFewPassShareAGridAndCostLittleMoreThanARareTag() {
        RegionIndex tagged = play(query -> Filter.newBuilder().addAll("full"));
        RegionIndex ranged = play(query -> Filter.newBuilder()
                .addWhere(Range.newBuilder().setField("battery").setMin(99.4 + 0.2 * query / QUERIES)));

        assertThat(ranged.grids()).isBetween(1, 3);
        assertThat(ranged.queryNanosPerSecond()).isLessThan(3 * tagged.queryNanosPerSecond() / 2);
    }

    @Test
    void theRoomThatFormerFieldsLeaveBehindIsCounted() {
        var index = new RegionIndex(Box.GLOBE);
        for (int key = 0; key < OBJECTS; key++) {
            index.put(Report.still(key, 0, 0, 1).withFields(Map.of("a", 1.0)).toState(true, true));
        }
        index.removeIf(key -> key % 100 != 0); // The rest keep every page in use.
        index.settle(1, 0, (tag, count, meters, complete, change, offset, length) -> {});

        assertThat(index.bytes()).isGreaterThan(2L * Long.BYTES * OBJECTS);
    }

    private static RegionIndex play(IntFunction<Filter.Builder> filters) {
        var random = new Random(1);
        var index = new RegionIndex(Box.GLOBE);
        for (int step = 0; step < 100; step++) {
            for (int key = step % 10; key < OBJECTS; key += step == 0 ? 1 : 10) {
                double battery = 100.0 * key * 7919 / OBJECTS % 100 + random.nextDouble(0.01);
                index.put(Report.still(
                                key,
                                random.nextInt(SPREAD_E7),
                                random.nextInt(SPREAD_E7),
                                step,
                                battery >= 99.5 ? "full" : "low")
                        .withFields(Map.of("battery", battery))
                        .toState(true, true));
            }
            for (int query = 0; step == 0 && query < QUERIES; query++) {
                var nearest = Nearest.newBuilder()
                        .setLon(random.nextDouble(0.1))
                        .setLat(random.nextDouble(0.1))
                        .setK(3);
                index.watch(
                        Query.newBuilder()
                                .setNearest(nearest)
                                .setFilter(filters.apply(query))
                                .build(),
                        Double.POSITIVE_INFINITY,
                        true,
                        query);
            }
            index.settle(
                    1 + step * 100_000L, Long.MAX_VALUE, (tag, count, meters, complete, change, offset, length) -> {});
        }
        return index;
    }
}
