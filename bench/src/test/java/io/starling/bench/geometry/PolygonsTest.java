package io.starling.bench.geometry;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.bench.geometry.Polygons.Corner;
import java.util.List;
import org.junit.jupiter.api.Test;

class PolygonsTest {
    private static final int MERIDIAN = 1_800_000_000;

    @Test
    void anAreaAcrossThe180thMeridianIsCutInTwoAndKeepsItsHoles() {
        Outline area = new Outline(Polygons.of(square(MERIDIAN, 100), List.of(square(MERIDIAN + 50L, 10))));
        assertThat(area.bounds())
                .containsExactly(
                        new Bounds(MERIDIAN - 100, -100, MERIDIAN, 100),
                        new Bounds(-MERIDIAN, -100, 100 - MERIDIAN, 100));
        assertThat(area.contains(MERIDIAN - 100, 0)).isTrue();
        assertThat(area.contains(40 - MERIDIAN, 0)).as("on the hole's edge").isTrue();
        assertThat(area.contains(41 - MERIDIAN, 0)).isFalse();
        assertThat(area.contains(0, 0)).isFalse();
    }

    private static List<Corner> square(long lon, int half) {
        return List.of(
                new Corner(lon - half, -half),
                new Corner(lon + half, -half),
                new Corner(lon + half, half),
                new Corner(lon - half, half));
    }
}
