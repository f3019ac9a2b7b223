package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects change while a first result comes in pieces. Each settle compares the result with a full scan. */
class PiecesTest {
    private static final int SIDE = 150;
    private static final int OBJECTS = SIDE * SIDE;
    private static final int FEW_OBJECTS = 2500;

    private final CheckedRegion region = new CheckedRegion(Box.GLOBE);
    private long snapshot = 1_799_000_000_000_000L;

    @Test
    void anObjectThatLeavesWhileItFailsTheRangeIsNoMemberOnceItPasses() {
        for (int key = 0; key < OBJECTS; key++) {
            put(key, 1000 * (key % SIDE), 1000 * (key / SIDE), key % 10 == 0 ? 5 : 50);
        }
        Query.Builder triangle = triangle();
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

    /** The room is so small that a piece has some dozens of members. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4})
    void everyKindOfQueryStaysExactWhateverHappensBetweenPieces(long seed) {
        var random = new SplittableRandom(seed);
        var small = new CheckedRegion(Box.GLOBE, new SmallRoom(1 << 20));
        for (int key = 0; key < FEW_OBJECTS; key++) {
            small.put(randomReport(random, key, "first-" + key), true);
        }
        for (int kind = 0; kind < 18; kind++) {
            Query.Builder query = triangle();
            if (kind % 3 == 1) {
                query.getCircleBuilder().setLon(0.01).setLat(0.01).setMeters(1500);
            } else if (kind % 3 == 2) {
                query.getNearestBuilder().setLon(0.01).setLat(0.01).setK(kind);
            }
            if (kind / 3 % 3 == 1) {
                query.getFilterBuilder().addAll("free");
            } else if (kind / 3 % 3 == 2) {
                query.getFilterBuilder().addWhereBuilder().setField("battery").setMin(random.nextInt(30, 70));
            }
            long tag = small.watch(query.build(), Double.POSITIVE_INFINITY, random.nextBoolean());
            if (kind >= 9 && !query.hasNearest()) {
                small.countOnly(tag);
            }
        }
        int settles = 0;
        do {
            small.settle(snapshot += random.nextInt(1, 1_000_000));
            // A few objects change often. More changes at once would start the areas afresh in this room.
            for (int i = 0; i < 60; i++) {
                int key = 10 * random.nextInt(FEW_OBJECTS / 10);
                Report old = small.fleet.get(key);
                if (random.nextInt(10) == 0) {
                    small.remove(key);
                } else {
                    boolean reused = old == null || random.nextInt(10) == 0;
                    small.put(randomReport(random, key, reused ? settles + "-" + i : old.id()), true);
                }
            }
        } while (small.gatherMore() && ++settles < 500);

        assertThat(settles).isBetween(10, 499);
    }

    private Report randomReport(SplittableRandom random, int key, String id) {
        List<String> tags = List.of(random.nextBoolean() ? "free" : "busy");
        // Deep inside, across the edge, or in cells that the triangle does not touch.
        int cornerE7 = new int[] {0, 0, 190_000, 290_000}[random.nextInt(4)];
        int lonE7 = cornerE7 + random.nextInt(20_000);
        int latE7 = cornerE7 + random.nextInt(20_000);
        return new Report(key, id, lonE7, latE7, 0, 0, snapshot, snapshot, ObjectState.NEVER, tags, List.of())
                .withFields(Map.of("battery", (double) random.nextInt(100)));
    }

    private static Query.Builder triangle() {
        Query.Builder query = Query.newBuilder();
        query.getWithinBuilder()
                .addPolygonsBuilder()
                .addRingsBuilder()
                .addAllLonLat(List.of(-0.01, -0.01, 0.05, -0.01, -0.01, 0.05, -0.01, -0.01));
        return query;
    }

    private void put(int key, int lonE7, int latE7, double battery) {
        region.put(Report.still(key, lonE7, latE7, snapshot).withFields(Map.of("battery", battery)), true);
    }
}
