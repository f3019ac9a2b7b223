package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.model.geo.Box;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nearest queries with {@code maxAgeSeconds}, while most objects are too old. {@link CheckedRegion} checks the results. */
class SilentFleetTest {
    private static final int OBJECTS = 5_000;
    private static final int QUERIES = 200;
    private static final long SECOND = 1_000_000;

    /** Half of what it costs for each query to read the fleet. */
    private static final long BUDGET_NANOS = 12_500_000;

    private final CheckedRegion region = new CheckedRegion(Box.GLOBE);

    @ParameterizedTest(name = "{0} go on reporting")
    @ValueSource(ints = {0, 3, 30})
    void noQueryWaitsAndEachHearsOfAnObjectThatReturnsWhereItWas(int survivors) {
        report(OBJECTS, SECOND);
        for (int i = 0; i < QUERIES; i++) {
            Query.Builder query = Query.newBuilder();
            query.getNearestBuilder().setLon(13.35 + i * 5e-4).setLat(52.5).setK(5);
            query.getFilterBuilder().setMaxAgeSeconds(5 + i % 3).addAll("free");
            region.watch(query.build(), Double.POSITIVE_INFINITY, true);
        }
        region.settle(SECOND);

        report(survivors, 10 * SECOND);
        region.settle(10 * SECOND, BUDGET_NANOS, 0);
        assertThat(region.putOffs).isZero();
        assertAllHave(Math.min(5, survivors / 3 * 2));

        report(100, 11 * SECOND);
        region.settle(11 * SECOND);
        assertAllHave(5);
    }

    private void assertAllHave(int members) {
        assertThat(region.subscribers.values()).allMatch(each -> each.complete && each.count == members);
    }

    /** The first so many report, each from the same place every time. */
    private void report(int objects, long micros) {
        var random = new Random(1);
        for (int key = 0; key < objects; key++) {
            int lon = 134_000_000 + random.nextInt(-500_000, 500_000);
            int lat = 525_000_000 + random.nextInt(-500_000, 500_000);
            region.put(Report.still(key, lon, lat, micros, key % 3 == 0 ? "busy" : "free"), true);
        }
    }
}
