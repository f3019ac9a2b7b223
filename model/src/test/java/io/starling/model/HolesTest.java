package io.starling.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HolesTest {
    private static final int TURNS = 15_000;
    private static final int HOLES = 30_000;

    /** Each takes a second at most, and over half a minute if every hole is compared with every layer. */
    @Test
    @Timeout(10)
    void manyHolesBehindManyLayersAreCheckedQuicklyAndInFull() {
        Query.Builder query = layers();
        Polygon.Builder polygon = query.getWithinBuilder().getPolygonsBuilder(0);
        for (int hole = 0; hole < HOLES; hole++) {
            addHole(polygon, hole % 200 * 5, hole / 200 * 5);
        }
        QueryRules.check(query.build());

        addHole(polygon, -2_002, 0); // Between the first two layers, and so within the ring's bounds.
        assertThatThrownBy(() -> QueryRules.check(query.build())).hasMessageContaining("lies outside ring 0");
    }

    @Test
    @Timeout(15)
    void holesAmongTheLayersAreRefusedOnceTheyHaveTakenTooLong() {
        Query.Builder query = layers();
        for (int hole = 0; hole < HOLES; hole++) {
            addHole(query.getWithinBuilder().getPolygonsBuilder(0), -2_006 - hole % 1_000 * 8, hole / 1_000 * 5);
        }
        assertThatThrownBy(() -> QueryRules.check(query.build())).hasMessageContaining("thousands of layers");
    }

    private static Query.Builder layers() {
        Query.Builder query = Query.newBuilder();
        Ring.Builder ring = query.getWithinBuilder().addPolygonsBuilder().addRingsBuilder();
        for (int turn = 0; turn <= 2 * TURNS; turn++) {
            int r = 2_000 + 4 * turn;
            add(ring, r, r, -r, r, -r, -r, r, -r);
        }
        add(ring, 2_000, 2_000);
        return query;
    }

    private static void addHole(Polygon.Builder polygon, int x, int y) {
        add(polygon.addRingsBuilder(), x, y, x + 1, y, x, y + 1, x, y);
    }

    private static void add(Ring.Builder ring, int... millionths) {
        for (int each : millionths) {
            ring.addLonLat(each / 1e6);
        }
    }
}
