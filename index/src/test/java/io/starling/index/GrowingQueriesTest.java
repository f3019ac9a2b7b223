package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Query;
import io.starling.model.geo.Box;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that are small one by one stay within the room together, and stay exact. */
class GrowingQueriesTest {
    private static final int LON = 134_000_000;
    private static final int LAT = 525_000_000;
    private static final int ZONES = 64;
    private static final int COURIERS = 2_000;
    private static final double ANYWHERE = Double.POSITIVE_INFINITY;

    private final Random random = new Random(1);

    @Test
    void commonTagsDoNotEachGetAGrid() {
        var region = new CheckedRegion(Box.GLOBE, new SmallRoom(64 << 20));
        putCouriers(region, 0, COURIERS, 1);
        IntStream.range(0, ZONES).forEach(zone -> region.watch(nearest(5, zone).build(), ANYWHERE, true));

        region.settle(1);

        assertThat(region.subscribers.values()).hasSize(ZONES).allMatch(each -> each.complete);
        assertThat(region.index.grids()).isLessThanOrEqualTo(16);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, COURIERS})
    void gridsGoWhenTheirTagsTurnCommon(int perSettle) {
        var room = new SmallRoom(64 << 20);
        var region = new CheckedRegion(Box.GLOBE, room);
        for (int key = 0; key < COURIERS; key++) {
            region.put(Report.still(key, LON + 10 * key, LAT, 1, "z" + key % ZONES), true);
        }
        for (int zone = 0; zone < ZONES; zone++) {
            region.watch(nearest(5, zone).setAheadSeconds(30).build(), ANYWHERE, true);
            var circle = Circle.newBuilder().setLon(LON / 1e7).setLat(LAT / 1e7).setMeters(50);
            region.watch(nearest(5, zone).setCircle(circle).build(), ANYWHERE, zone % 2 == 0);
        }
        long snapshot = 1;
        region.settle(snapshot++);
        int whileRare = region.index.grids();

        for (int round = 2; round < 4; round++) {
            for (int first = 0; first < COURIERS; first += perSettle) {
                putCouriers(region, first, first + perSettle, round);
                region.settle(snapshot++);
            }
        }
        while (region.gatherMore()) {
            region.settle(snapshot++);
        }

        assertThat(region.subscribers.values()).hasSize(2 * ZONES).allMatch(each -> each.complete);
        assertThat(region.index.grids()).isLessThan(whileRare / 2);
        assertThat(room.usedBytes).isGreaterThan(100L * COURIERS);
    }

    @Test
    void equalQueriesGetTheirResultsOverSeveralSettles() {
        var room = new SmallRoom(8 << 20);
        var region = new CheckedRegion(Box.GLOBE, room);
        IntStream.range(0, 300).forEach(each -> region.watch(nearest(50, 7).build(), ANYWHERE, true));
        region.settle(1);
        long shareBytes = region.index.largest(1).get(0).bytes();
        putCouriers(region, 0, 100, 1);

        do {
            region.settledBytes = 0;
            region.settle(2);
            assertThat(region.settledBytes).isPositive().isLessThan(room.limitBytes() / 16);
        } while (region.gatherMore());

        assertThat(region.subscribers.values()).hasSize(300).allMatch(each -> each.complete && each.count == 50);
        assertThat(region.index.largest(1).get(0).bytes())
                .as("they share one query again")
                .isLessThan(3 * shareBytes);
    }

    @Test
    void queriesThatLookAheadNearAPoleStayInTheirOwnCellsAsThoseDivide() {
        var room = new SmallRoom(64 << 20);
        var region = new CheckedRegion(Box.GLOBE, room);
        putPolarCouriers(region, 0, 45);
        for (int rider = 0; rider < 100; rider++) {
            Query.Builder query = nearest(1, 0).setAheadSeconds(5);
            query.getNearestBuilder().setLon(random.nextDouble()).setLat(85 + random.nextDouble() / 10);
            region.watch(query.build(), ANYWHERE, true);
        }
        region.settle(1);

        putPolarCouriers(region, 45, COURIERS);
        region.settle(2);

        assertThat(room.mostUsedBytes).isLessThan(300_000);
    }

    private void putPolarCouriers(CheckedRegion region, int from, int to) {
        for (int key = from; key < to; key++) {
            int lon = random.nextInt(10_000_000);
            int lat = 850_000_000 + random.nextInt(1_000_000);
            region.put(new Report(key, "c" + key, lon, lat, 5_000_000, 0, 1, 1, 9, List.of("z0"), List.of()), true);
        }
    }

    private void putCouriers(CheckedRegion region, int from, int to, long seq) {
        for (int key = from; key < to; key++) {
            int lacking = random.nextInt(ZONES);
            String[] tags = IntStream.range(0, ZONES)
                    .filter(zone -> zone != lacking)
                    .mapToObj(zone -> "z" + zone)
                    .toArray(String[]::new);
            int lon = LON + random.nextInt(-30_000, 30_000);
            region.put(Report.still(key, lon, LAT + random.nextInt(-30_000, 30_000), seq, tags), true);
        }
    }

    private static Query.Builder nearest(int k, int zone) {
        Query.Builder query = Query.newBuilder();
        query.getNearestBuilder().setLon(LON / 1e7).setLat(LAT / 1e7).setK(k);
        query.getFilterBuilder().addAll("z" + zone);
        return query;
    }
}
