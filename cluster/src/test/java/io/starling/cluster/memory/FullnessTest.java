package io.starling.cluster.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.ledger.rows.Room;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.RegionReport;
import io.starling.cluster.wire.TableSize;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each node has 1,000 MB, and so a budget of 400. */
class FullnessTest {
    private static final long MB = 1 << 20;

    @Test
    void itWarnsAndThenRefusesIdsAndThenAllThatAdds() {
        assertThat(Fullness.of(List.of(ledger(256, 0))).problems()).isEmpty();
        Fullness filling = Fullness.of(List.of(ledger(320, 0)));
        assertThat(filling.problems()).singleElement().asString().contains("80%", "memory", "will be refused");
        assertThat(Room.allowsNewIds(filling.room())).isTrue();
        Fullness full = Fullness.of(List.of(ledger(416, 0)));
        assertThat(Room.allowsNewIds(full.room())).isFalse();
        assertThat(64 * Room.ceilingBytes(full.room()) / MB).isEqualTo(480);
    }

    @Test
    void expiredObjectsCountForTheRegionsAndMoreNodesMakeRoom() {
        List<NodeMemory> nodes = new ArrayList<>(List.of(ledger(64, 640), host("a", 0), host("b", 0), host("c", 0)));
        assertThat(Fullness.of(nodes).share()).isBetween(1.06, 1.07);
        nodes.add(NodeMemory.unheard("d", 1));
        assertThat(Fullness.of(nodes).share()).isEqualTo(0.8);
    }

    @Test
    void oneFullHostAmongManyIsEnoughButATinyGatewayIsNot() {
        List<NodeMemory> nodes =
                new ArrayList<>(List.of(ledger(64, 640), new NodeMemory("g", 0, MB, List.of(), List.of())));
        IntStream.range(0, 100).forEach(i -> nodes.add(host("h" + i, 10)));
        assertThat(64 * Room.ceilingBytes(Fullness.of(nodes).room()) / MB).isEqualTo(480);
        nodes.add(host("crowded", 400));
        assertThat(Fullness.of(nodes).problems()).singleElement().asString().contains("crowded", "are refused");
    }

    @Test
    void aShardThatOutgrowsTheOthersIsNamedAsTheCause() {
        var heavy = CopyReport.newBuilder()
                .setSize(TableSize.newBuilder().setWeight(7 * MB))
                .build();
        assertThat(Fullness.of(List.of(ledger(64, 0), new NodeMemory("other", 0, 1000 * MB, List.of(heavy), List.of())))
                        .problems())
                .singleElement()
                .asString()
                .contains("One shard");
    }

    private static NodeMemory ledger(long heldMb, long indexedMb) {
        var size = TableSize.newBuilder()
                .setHeld(heldMb * MB / 64)
                .setWeight(heldMb * MB / 64)
                .setIndexed(indexedMb * MB / 64);
        List<CopyReport> copies = IntStream.range(0, 64)
                .mapToObj(shard ->
                        CopyReport.newBuilder().setShard(shard).setSize(size).build())
                .toList();
        return new NodeMemory("ledger", 0, 1000 * MB, copies, List.of());
    }

    private static NodeMemory host(String name, long regionMb) {
        var report =
                HostReport.newBuilder().addRegions(RegionReport.newBuilder().setBytes(regionMb * MB));
        return new NodeMemory(name, 1, 1000 * MB, List.of(), List.of(report.build()));
    }
}
