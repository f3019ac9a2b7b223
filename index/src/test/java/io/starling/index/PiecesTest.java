package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.model.geo.Box;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Objects change while a first result comes in pieces. Each settle compares the result with a full scan. */
class PiecesTest {
    private static final int SIDE = 150;
    private static final int OBJECTS = SIDE * SIDE;

    private final CheckedRegion region = new CheckedRegion(Box.GLOBE);
    private long snapshot = 1_799_000_000_000_000L;

    @Test
    void anObjectThatLeavesWhileItFailsTheRangeIsNoMemberOnceItPasses() {
        for (int key = 0; key < OBJECTS; key++) {
            put(key, 1000 * (key % SIDE), 1000 * (key / SIDE), key % 10 == 0 ? 5 : 50);
        }
        Query.Builder triangle = Query.newBuilder();
        triangle.getWithinBuilder()
                .addPolygonsBuilder()
                .addRingsBuilder()
                .addAllLonLat(List.of(-0.01, -0.01, 0.05, -0.01, -0.01, 0.05, -0.01, -0.01));
        triangle.getFilterBuilder().addWhereBuilder().setField("battery").setMin(20);
        CheckedRegion.Subscriber subscriber = region.subscribers.get(region.watch(triangle.build(), 0, false));
        region.settle(++snapshot);
        assertThat(subscriber.paused).isTrue();

        for (int battery : new int[] {5, 50}) {
            for (int key = 0; key < OBJECTS; key += 10) {
                put(key, 300_000, 300_000, battery);
            }
            region.settle(++snapshot);
        }
        while (region.gatherMore()) {
            region.settle(++snapshot);
        }

        assertThat(subscriber.count).isEqualTo(OBJECTS - OBJECTS / 10);
    }

    private void put(int key, int lonE7, int latE7, double battery) {
        region.put(Report.still(key, lonE7, latE7, snapshot).withFields(Map.of("battery", battery)), true);
    }
}
