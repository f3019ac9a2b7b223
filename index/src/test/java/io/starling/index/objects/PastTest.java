package io.starling.index.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.index.store.Packed;
import io.starling.model.geo.Place;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PastTest {
    @Test
    void eachChangeIsHandledOnlyAFewTimesWhileAreasKeepComing() {
        var history = new ObjectHistory();
        var past = new Past(history, 0);
        var random = new Random(1);
        int changes = 50_000;
        long handled = 0;
        for (int slot = 1; slot <= changes; slot++) {
            history.add(Packed.of(slot, 0), Place.of(random.nextInt(1_000_000), random.nextInt(1_000_000)), 0);
            handled += slot % 500 == 0 ? past.update() : 0;
        }
        assertThat(handled).isBetween(2L * changes, 4L * changes);
    }
}
