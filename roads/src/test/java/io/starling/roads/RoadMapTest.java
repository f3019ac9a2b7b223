package io.starling.roads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Road;
import io.starling.model.BadInput;
import io.starling.model.geo.Place;
import io.starling.roads.plain.Town;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RoadMapTest {
    private final Town town = new Town(1, Profile.CAR, 134_000_000, 525_000_000, 3, 9_000);

    /** Nodes keep these files, so a change of the layout or of the hash needs a new format. */
    @Test
    void theSameStreetsGiveTheSameFile() {
        assertThat(RoadMap.text(town.map.hash())).isEqualTo("4cde3b039d202baf");
    }

    @Test
    void anyDamageIsFound() {
        for (int at = 0; at < town.map.file().limit(); at++) {
            ByteBuffer flipped = copy();
            flipped.put(at, (byte) (flipped.get(at) ^ 4));
            ByteBuffer cut = copy().limit(at);
            assertThatThrownBy(() -> RoadMap.open(flipped)).isInstanceOf(BadInput.class);
            assertThatThrownBy(() -> RoadMap.open(cut)).isInstanceOf(BadInput.class);
        }
    }

    @Test
    void aLaterFormatIsNamed() {
        assertThatThrownBy(() -> RoadMap.open(copy().putInt(Layout.VERSION * Integer.BYTES, 2)))
                .hasMessageContaining("has format 2, and this release reads format 1");
    }

    @Test
    void aWrongFileWithTheRightHashIsRefusedOrHarmless() {
        int[] values = {0, 1, -1, 77, 1 << 20, Integer.MAX_VALUE, Integer.MIN_VALUE};
        int refused = 0;
        int searched = 0;
        for (int word = Layout.PROFILE; word < town.map.file().limit() / Integer.BYTES; word++) {
            for (int value : values) {
                ByteBuffer file = copy().putInt(word * Integer.BYTES, value);
                file.putLong(Layout.HASH * Integer.BYTES, Layout.hashOf(file));
                try {
                    search(RoadMap.open(file));
                    searched++;
                } catch (BadInput expected) {
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThan(searched);
        assertThat(searched).isGreaterThan(100);
    }

    @Test
    void roadsThatNoPlaneCanHoldAreRefused() {
        var builder = new MapBuilder(Profile.CAR);
        assertThatThrownBy(() -> builder.addEdge(
                        new long[] {Place.of(1_799_999_000, 0), Place.of(-1_799_999_000, 0)}, 1, 1, true))
                .hasMessageContaining("180th meridian");
        builder.addEdge(new long[] {Place.of(0, 810_000_000), Place.of(0, 810_001_000)}, 1, 1, true);
        assertThatThrownBy(builder::build).hasMessageContaining("beyond 80 degrees");
    }

    private void search(RoadMap map) {
        var random = new SplittableRandom(1);
        var snapper = new Snapper(map);
        var metric = new Metric(map, Road.newBuilder().setMax(1800).build());
        long rider = town.streets.get(0).places()[0];
        var tree = new Tree(metric, snapper, Place.lon(rider), Place.lat(rider));
        while (tree.known() < metric.most) {
            tree.grow(100);
        }
        for (int car = 0; car < 30; car++) {
            long place = town.somePlace(random);
            long snap = snapper.ofObject(Place.lon(place), Place.lat(place), 5_000_000, car * 50_000_000);
            assertThat(snap == Snap.NONE ? 0 : tree.cost(snap)).isNotNegative();
        }
    }

    private ByteBuffer copy() {
        ByteBuffer file = town.map.file();
        return ByteBuffer.allocate(file.remaining()).put(file).flip().order(ByteOrder.LITTLE_ENDIAN);
    }
}
