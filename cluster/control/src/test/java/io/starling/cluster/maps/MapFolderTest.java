package io.starling.cluster.maps;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.env.RoadMaps;
import io.starling.cluster.sim.World;
import io.starling.model.geo.Place;
import io.starling.roads.MapBuilder;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import java.nio.ByteBuffer;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MapFolderTest {
    private final World world = new World(1);
    private final RoadMap map = street(100_000);
    private final String name = RoadMap.text(map.hash()) + ".map";
    private final Disk disk = world.node("a").mapFolder();
    private final RoadMaps maps = new RoadMaps();
    private MapFolder folder;

    @Test
    void aFileWhoseHeadIsDamagedIsWrittenAgain() {
        assertMendedAfter(() -> write(ByteBuffer.allocate(64)));
    }

    @Test
    void soIsOneThatAnotherMapHasOverwritten() {
        assertMendedAfter(() -> write(street(200_000).file()));
    }

    @Test
    void soIsOneThatIsGone() {
        assertMendedAfter(() -> disk.delete(name));
    }

    @Test
    void aMapWhoseFileCannotBeMendedStaysUntilItCan() {
        start(new NodeRoom(1 << 20));
        disk.delete(name);
        world.node("a").diskBytes(10L << 30, 10L << 30);
        world.runFor(millis(11_000));
        assertThat(folder.unmended()).containsOnlyKeys(map.hash());

        world.node("a").diskBytes(10L << 30);
        world.runFor(millis(11_000));
        assertThat(folder.unmended()).isEmpty();
        assertThat(disk.readWhole(name)).isEqualTo(map.file());
    }

    @Test
    void aMapCountsAsTheNodesMemory() {
        var room = new NodeRoom(1 << 20);
        start(room);
        assertThat(room.usedBytes()).isEqualTo(map.file().limit());
    }

    @Test
    void aNodeWithTooLittleHeapKeepsTheFileUnread() {
        start(new NodeRoom(map.file().limit()));
        assertThat(maps.all()).isEmpty();
        assertThat(disk.readWhole(name)).isEqualTo(map.file());
    }

    private void assertMendedAfter(Runnable damage) {
        start(new NodeRoom(1 << 20));
        damage.run();
        assertThat(world.runUntil(() -> maps.all().isEmpty(), millis(11_000))).isFalse();
        assertThat(maps.find(map.hash()).orElseThrow().file()).isEqualTo(map.file());
        assertThat(disk.list()).containsExactly(name);
        assertThat(disk.readWhole(name)).isEqualTo(map.file());
    }

    private void start(NodeRoom room) {
        write(map.file());
        world.node("a").boot().spawn(Address.AGENT, own -> {
            var env = new ForwardingEnv(own) {
                @Override
                public RoadMaps maps() {
                    return maps;
                }

                @Override
                public NodeRoom room() {
                    return room;
                }
            };
            folder = new MapFolder(env, () -> disk, () -> {});
            own.repeat(millis(100), () -> folder.review(Set.of(map.hash())));
            return (from, message) -> {};
        });
        world.runFor(millis(15_000));
    }

    private void write(ByteBuffer bytes) {
        try (Disk.File file = disk.open(name)) {
            file.write(0, bytes);
        }
    }

    private static RoadMap street(int pace) {
        var builder = new MapBuilder(Profile.CAR);
        builder.addEdge(new long[] {Place.of(0, 0), Place.of(1_000, 0)}, pace, pace, true);
        return builder.build();
    }
}
