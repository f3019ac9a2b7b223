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

    /** It takes a fraction of a second, and over half a minute if each hole is compared with every layer. */
    @Test
    @Timeout(10)
    void manyHolesBehindManyLayersAreCheckedQuickly() {
        Query.Builder query = Query.newBuilder();
        Polygon.Builder polygon = query.getWithinBuilder().addPolygonsBuilder();
        Ring.Builder layers = polygon.addRingsBuilder();
        for (int turn = 0; turn <= 2 * TURNS; turn++) {
            int r = 2_000 + turn;
            add(layers, r, r, -r, r, -r, -r, r, -r);
        }
        add(layers, 2_000, 2_000);
        for (int hole = 0; hole < HOLES; hole++) {
            addHole(polygon, hole % 200 * 5, hole / 200 * 5);
        }
        QueryRules.check(query.build());

        addHole(polygon, 100_000, 0);
        assertThatThrownBy(() -> QueryRules.check(query.build())).hasMessageContaining("lies outside ring 0");
    }

    private static void addHole(Polygon.Builder polygon, int x, int y) {
        add(polygon.addRingsBuilder(), x, y, x + 2, y, x, y + 2, x, y);
    }

    private static void add(Ring.Builder ring, int... millionths) {
        for (int each : millionths) {
            ring.addLonLat(each / 1e6);
        }
    }
}
