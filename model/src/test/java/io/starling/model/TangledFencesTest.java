package io.starling.model;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Fence;
import io.starling.api.v1.Ring;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TangledFencesTest {
    private final List<Integer> order =
            new ArrayList<>(IntStream.range(0, FenceRules.CORNERS - 2).boxed().toList());

    @Test
    void aStarPassesUnlessItsCornersAreShuffled() {
        assertThatCode(() -> FenceRules.check(star())).doesNotThrowAnyException();

        Collections.shuffle(order, new Random(1));

        assertThatThrownBy(() -> FenceRules.check(star())).hasMessageContaining("too tangled");
    }

    private Fence star() {
        var fence = Fence.newBuilder().setName("star").setVersion(1).setChannel("all");
        Ring.Builder ring = fence.getWithinBuilder().addPolygonsBuilder().addRingsBuilder();
        for (int i = 0; i <= order.size(); i++) {
            int corner = order.get(i % order.size());
            double angle = 2 * Math.PI * corner / order.size();
            double radius = corner % 2 == 0 ? 1 : 0.01;
            ring.addLonLat(radius * Math.cos(angle)).addLonLat(radius * Math.sin(angle));
        }
        return fence.build();
    }
}
