package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.model.geo.Box;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A small query that starts just after many dear ones has its result within 370 ms of the region's counted time. */
class BystanderTest {
    private static final int LON = 134_000_000;
    private static final int LAT = 525_000_000;
    private static final long BUDGET_NANOS = 3_000_000;
    private static final int SETTLES = 123;
    private static final long BYSTANDER = -1;

    private final RegionIndex index = new RegionIndex(Box.GLOBE);

    @BeforeEach
    void putCity() {
        Random random = new Random(1);
        for (int key = 0; key < 50_000; key++) {
            int lon = LON + random.nextInt(-500_000, 500_000);
            index.put(Report.still(key, lon, LAT + random.nextInt(-500_000, 500_000), 1)
                    .toState(true, true));
        }
    }

    @Test
    void doesNotWaitForWideAreas() {
        for (int i = 0; i < 1_000; i++) {
            index.countOnly(index.watch(circle(10_000), Double.POSITIVE_INFINITY, false, i));
        }
        assertThat(isAnsweredInTime()).isTrue();
    }

    @Test
    void doesNotWaitForDearNearestQueries() {
        for (int i = 0; i < 3_000; i++) {
            Query.Builder query = Query.newBuilder();
            query.getNearestBuilder().setLon(13.4 + i * 1e-5).setLat(52.5).setK(1000);
            index.watch(query.build(), Double.POSITIVE_INFINITY, true, i);
        }
        assertThat(isAnsweredInTime()).isTrue();
    }

    private boolean isAnsweredInTime() {
        Set<Long> answered = new HashSet<>();
        index.watch(circle(50), Double.POSITIVE_INFINITY, false, BYSTANDER);
        for (int settle = 0; settle < SETTLES && !answered.contains(BYSTANDER); settle++) {
            index.settle(1, BUDGET_NANOS, (tag, count, meters, complete, change, at, length) -> answered.add(tag));
        }
        return answered.contains(BYSTANDER);
    }

    private static Query circle(double meters) {
        Query.Builder query = Query.newBuilder();
        query.getCircleBuilder().setLon(13.4).setLat(52.5).setMeters(meters);
        return query.build();
    }
}
