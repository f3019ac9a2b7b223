package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.index.objects.RegionObjects;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import org.junit.jupiter.api.Test;

/** What a host does to a region that has much to do before its next snapshot. */
class BetweenSettlesTest {
    @Test
    void objectsThatExpireTogetherGoInSlices() {
        var index = new RegionIndex(Box.GLOBE);
        for (int key = 0; key < 200_000; key++) {
            index.put(object(key, key % 2 == 0 ? 100 : 101));
        }
        assertThat(index.objects()).isEqualTo(200_000);
        assertThat(index.mayExpireMany(99)).isFalse();

        for (int before = index.objects(); index.mayExpireMany(100); before = index.objects()) {
            index.expireSome(100);
            assertThat(before - index.objects()).isBetween(1, 30_000);
        }

        assertThat(index.objects()).isBetween(100_000, 115_000);
    }

    @Test
    void theHistoryStaysBoundedWithoutASettle() {
        var fleet = new RegionObjects(Box.GLOBE);
        fleet.onSettled(1);
        fleet.put(object(1, ObjectState.NEVER));
        assertThat(fleet.remembers(1)).isTrue();

        for (int change = 0; change < 100_000; change++) {
            fleet.put(object(1, ObjectState.NEVER));
        }

        assertThat(fleet.remembers(1)).isFalse();
    }

    private static ObjectState object(int key, long expires) {
        var object = new ObjectState();
        object.key = key;
        object.idBytes = ByteString.copyFromUtf8("car-" + key).toByteArray();
        object.idLength = object.idBytes.length;
        object.labels = ByteString.EMPTY;
        object.expires = expires;
        return object;
    }
}
