package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.model.geo.Box;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What queries take among the objects stays within the room, and a small one beside them stays exact. */
class RoomTest {
    private static final int LON = 134_000_000;
    private static final int LAT = 525_000_000;
    private static final int SPREAD_E7 = 30_000;
    private static final double ANYWHERE = Double.POSITIVE_INFINITY;

    private final SmallRoom room = new SmallRoom(1 << 20);
    private final CheckedRegion region = new CheckedRegion(Box.GLOBE, room);
    private final Random random = new Random(1);

    @Test
    void wideAreasAreRefused() {
        putCrowd(5_000);
        long small = region.watch(circle(LAT, 20), ANYWHERE, true);
        watchCounts(100);
        region.settle(1);
        region.settle(2);

        assertThat(region.refusals).isBetween(50, 95);
        assertThat(region.subscribers.get(small).complete).isTrue();
        assertThat(room.mostUsedBytes).isLessThan(room.limitBytes());
    }

    @Test
    void aCrowdPutsOffTheAreasThatItEntersAndNoOthers() {
        for (int key = 0; key < 60; key++) {
            region.put(Report.still(10_000 + key, LON + key, LAT + 10_000_000, 1), true);
        }
        long elsewhere = region.watch(circle(LAT + 10_000_000, 20), ANYWHERE, true);
        watchCounts(100);
        region.settle(1);
        putCrowd(5_000);
        region.put(Report.still(10_000, LON, LAT + 10_000_001, 2), true);
        region.settle(2, CheckedRegion.AMPLE_NANOS, 0);

        assertThat(region.putOffs).isEqualTo(100);
        assertThat(region.subscribers.get(elsewhere).changes).isEqualTo(2);
        putCrowd(5_000);
        region.settle(3);
        region.settle(4);
        assertThat(region.subscribers.values()).hasSizeGreaterThan(5).allMatch(each -> each.complete);
        assertThat(room.mostUsedBytes).isLessThan(room.limitBytes());
    }

    @Test
    void aCrowdUnderNearestQueriesThatReachFarStaysInTheRoom() {
        for (int i = 0; i < 100; i++) {
            region.watch(nearest(i).build(), ANYWHERE, true);
        }
        region.settle(1);
        for (int snapshot = 2; snapshot < 5; snapshot++) {
            putCrowd(5_000);
            region.settle(snapshot);
        }

        assertThat(region.refusals).isZero();
        assertThat(room.mostUsedBytes).isPositive().isLessThan(room.limitBytes());
    }

    @Test
    void longListsOfRareTagsGetGridsOnlyWhileThereIsRoom() {
        putCrowd(200);
        long last = 0;
        for (int i = 0; i < 20; i++) {
            Query.Builder query = nearest(i).setAheadSeconds(30);
            query.getNearestBuilder().setMaxMeters(100);
            for (int tag = 0; tag < 100; tag++) {
                query.getFilterBuilder().addAny(i + "-" + tag);
            }
            last = region.watch(query.build(), ANYWHERE, true);
        }
        region.settle(1);
        region.put(Report.still(0, LON, LAT, 2, "19-7"), true);
        region.settle(2);

        assertThat(region.subscribers.get(last).count).isOne();
        assertThat(room.mostUsedBytes).isPositive().isLessThan(room.limitBytes());
    }

    @Test
    void aChangeTakesOnlyASmallPartOfTheRoom() {
        long tag = region.watch(circle(LAT, 1_000), ANYWHERE, true);
        region.settle(1);
        for (int key = 0; key < 200; key++) {
            region.put(Report.still(key, LON, LAT, 1, "t".repeat(1_000)), true);
        }
        for (int snapshot = 2; snapshot < 40; snapshot++) {
            region.settle(snapshot);
            region.gatherMore();
        }

        assertThat(region.subscribers.get(tag).count).isEqualTo(200);
        assertThat(region.longestChange).isLessThanOrEqualTo((int) room.limitBytes() / 64);
    }

    private void watchCounts(int queries) {
        for (int i = 0; i < queries; i++) {
            region.countOnly(region.watch(circle(LAT + i, 1_000), ANYWHERE, false));
        }
    }

    private void putCrowd(int objects) {
        for (int key = 0; key < objects; key++) {
            int lon = LON + random.nextInt(-SPREAD_E7, SPREAD_E7);
            region.put(Report.still(key, lon, LAT + random.nextInt(-SPREAD_E7, SPREAD_E7), 1), true);
        }
    }

    private static Query.Builder nearest(int northE7) {
        return Query.newBuilder()
                .setNearest(Nearest.newBuilder()
                        .setLon(LON / 1e7)
                        .setLat((LAT + northE7) / 1e7)
                        .setK(5));
    }

    private static Query circle(int latE7, double meters) {
        return Query.newBuilder()
                .setCircle(Circle.newBuilder()
                        .setLon(LON / 1e7)
                        .setLat(latE7 / 1e7)
                        .setMeters(meters))
                .build();
    }
}
