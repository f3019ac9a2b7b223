package io.starling.cluster.maps;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.RoadMaps;
import io.starling.cluster.sim.World;
import io.starling.model.geo.Place;
import io.starling.roads.MapBuilder;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A real node reads a map in place, so a change of the file changes the map in use. A simulated disk gives it a copy. */
class MapFolderTest {
    private final World world = new World(1);
    private final RoadMap map = street(100_000);
    private final ByteBuffer file =
            ByteBuffer.allocate(map.file().limit()).put(map.file()).flip();
    private final Map<String, ByteBuffer> files = new HashMap<>(Map.of(RoadMap.text(map.hash()) + ".map", file));
    private final RoadMaps maps = new RoadMaps();

    @BeforeEach
    void start() {
        world.node("a").boot().spawn(Address.AGENT, own -> {
            var env = new ForwardingEnv(own) {
                @Override
                public RoadMaps maps() {
                    return maps;
                }
            };
            var folder = new MapFolder(env, InPlace::new, () -> {});
            own.repeat(millis(100), () -> folder.review(Set.of(map.hash())));
            return (from, message) -> {};
        });
        world.runFor(millis(15_000));
        assertThat(maps.find(map.hash())).isPresent();
    }

    @Test
    void aFileWhoseHeadIsDamagedIsGivenUp() {
        file.put(0, new byte[64]);
        assertGivenUp();
    }

    @Test
    void soIsOneThatAnotherMapHasOverwritten() {
        file.duplicate().put(street(200_000).file());
        assertGivenUp();
    }

    private void assertGivenUp() {
        world.runFor(millis(11_000));
        assertThat(maps.all()).isEmpty();
        assertThat(files).isEmpty();
    }

    private static RoadMap street(int pace) {
        var builder = new MapBuilder(Profile.CAR);
        builder.addEdge(new long[] {Place.of(0, 0), Place.of(1_000, 0)}, pace, pace, true);
        return builder.build();
    }

    private final class InPlace implements Disk {
        @Override
        public List<String> list() {
            return List.copyOf(files.keySet());
        }

        @Override
        public ByteBuffer map(String name) {
            return file;
        }

        @Override
        public void delete(String name) {
            files.remove(name);
        }

        @Override
        public File open(String name) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void rename(String from, String to) {
            throw new UnsupportedOperationException();
        }
    }
}
