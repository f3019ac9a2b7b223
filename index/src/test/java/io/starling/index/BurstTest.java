package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.index.selections.Grids;
import io.starling.model.geo.Box;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog replaces each object's labels many times, with or without settles in between. */
class BurstTest {
    private static final int OBJECTS = 4_000;
    private static final int REPORTS = 20 * OBJECTS;

    private final CheckedRegion region = new CheckedRegion(Box.GLOBE);
    private final Random random = new Random(1);
    private long snapshot;
    private long seq;

    @ParameterizedTest
    @ValueSource(ints = {OBJECTS / 4, REPORTS})
    void formerFieldsAreBoundedAndDoNotCountAfterwards(int perSettle) {
        long before = start();

        for (int report = 1; report <= REPORTS; report++) {
            put(report % OBJECTS, "free");
            if (report % perSettle == 0) {
                assertThat(region.index.bytes()).isLessThan(2 * before);
                region.settle(++snapshot);
            }
        }
        region.settle(snapshot + 3_000_000);

        assertThat(region.index.bytes() - region.index.spareBytes()).isLessThanOrEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(ints = {OBJECTS / 4, 3 * OBJECTS, REPORTS})
    void resultsStayExactWhileFormerTagsAndObjectsAreFreed(int perSettle) {
        start();

        for (int report = 1; report <= REPORTS; report++) {
            int key = random.nextInt(OBJECTS);
            switch (random.nextInt(8)) {
                case 0 -> region.remove(key);
                case 1, 2, 3 -> put(key, "free");
                default -> put(key, random.nextBoolean() ? "free" : "busy", "ride-" + report);
            }
            if (report % perSettle == 0) {
                assertThat(region.index.labels()).isLessThan(4 * OBJECTS);
                region.settle(++snapshot);
            }
        }

        List.copyOf(region.subscribers.keySet()).forEach(region::unwatch);
        List.copyOf(region.fleet.keySet()).forEach(region::remove);
        region.settle(++snapshot);
        region.settle(snapshot + Grids.LINGER_MICROS);
        assertThat(region.index.labels()).isZero();
    }

    private long start() {
        for (int key = 0; key < OBJECTS; key++) {
            put(key, "free");
        }
        Query.Builder query = Query.newBuilder();
        query.getCircleBuilder().setMeters(100);
        query.getFilterBuilder()
                .addAll("free")
                .addWhereBuilder()
                .setField("f10")
                .setMin(0.5);
        region.watch(query.build(), Double.POSITIVE_INFINITY, true);
        query.getNearestBuilder().setK(20);
        region.watch(query.build(), Double.POSITIVE_INFINITY, true);
        region.settle(++snapshot);
        return region.index.bytes();
    }

    private void put(int key, String... tags) {
        Map<String, Double> fields = new TreeMap<>();
        for (int field = 10; field < 26; field++) {
            fields.put("f" + field, random.nextDouble());
        }
        Report report = Report.still(key, random.nextInt(30_000), random.nextInt(30_000), ++seq, tags);
        region.put(report.withFields(fields), true);
    }
}
