package io.starling.cluster.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.RegionReport;
import io.starling.cluster.wire.TableSize;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each node has 1,000 MB, and so a budget of 400. */
class MemoryGaugeTest {
    private static final long MB = 1 << 20;

    private final MemoryGauge gauge = new MemoryGauge();

    @Test
    void itWarnsAndThenRefusesIdsAndThenAllThatAdds() {
        assertThat(gauge.review(List.of(ledger(256, 0))).problems()).isEmpty();
        Fullness filling = gauge.review(List.of(ledger(320, 0)));
        assertThat(filling.problems()).singleElement().asString().contains("80%", "memory", "will be refused");
        assertThat(GrowthLimit.allowsNewIds(filling.growthLimit())).isTrue();
        Fullness full = gauge.review(List.of(ledger(416, 0)));
        assertThat(GrowthLimit.allowsNewIds(full.growthLimit())).isFalse();
        assertThat(64 * GrowthLimit.ceilingBytes(full.growthLimit()) / MB).isEqualTo(560);
    }

    @Test
    void expiredObjectsCountForTheRegionsAndMoreNodesMakeRoom() {
        List<NodeMemory> nodes =
                new ArrayList<>(List.of(ledger(64, 640), host("a", 0), host("b", 0), host("c", 0), host("d", 0)));
        assertThat(gauge.review(nodes).share()).isBetween(1.06, 1.07);
        nodes.add(NodeMemory.unheard("e", 1));
        assertThat(gauge.review(nodes).share()).isEqualTo(0.8);
    }

    @Test
    void oneHostWithNoRoomToRebuildARegionIsEnoughButATinyGatewayIsNot() {
        List<NodeMemory> nodes =
                new ArrayList<>(List.of(ledger(64, 640), new NodeMemory("g", 0, MB, List.of(), List.of())));
        IntStream.range(0, 100).forEach(i -> nodes.add(host("h" + i, 10)));
        assertThat(64 * GrowthLimit.ceilingBytes(gauge.review(nodes).growthLimit()) / MB)
                .isEqualTo(560);
        nodes.add(host("crowded", 200));
        assertThat(gauge.review(nodes).problems()).singleElement().asString().contains("crowded", "are refused");
    }

    @Test
    void onlyWhatANodeReallyHoldsKeepsAbsentObjectsOut() {
        assertThat(GrowthLimit.allowsReturns(
                        gauge.review(List.of(ledger(64, 6400), host("a", 600))).growthLimit()))
                .isTrue();
        Fullness crowded = gauge.review(List.of(ledger(64, 640), host("a", 650), host("b", 0)));
        assertThat(GrowthLimit.allowsReturns(crowded.growthLimit())).isFalse();
        assertThat(crowded.problems()).singleElement().asString().contains("Node a", "have expired");
    }

    @Test
    void theCeilingWaitsForAHostThatHasNotCountedWhatWasWritten() {
        for (long weightMb : List.of(64, 128, 256)) {
            NodeMemory ledger = ledger(weightMb, 0);
            var roomy = new NodeMemory("ledger", 0, 100_000 * MB, ledger.copies(), List.of());
            int growthLimit = gauge.review(List.of(roomy, host("late", 0))).growthLimit();
            assertThat(64 * GrowthLimit.ceilingBytes(growthLimit) / MB).isEqualTo(64 + 560);
        }
    }

    @ParameterizedTest
    @CsvSource({"8, 0", "5, 4"})
    void aShardThatOutgrowsTheOthersIsNamedAsTheCause(long weightMb, long mostKeysMb) {
        var heavy = CopyReport.newBuilder()
                .setSize(TableSize.newBuilder().setWeight(weightMb * MB).setMostKeys(mostKeysMb * MB))
                .build();
        assertThat(gauge.review(List.of(
                                ledger(64, 0), new NodeMemory("other", 0, 1000 * MB, List.of(heavy), List.of())))
                        .problems())
                .singleElement()
                .asString()
                .contains("One shard");
    }

    /** It gains a megabyte at each snapshot. */
    private static NodeMemory ledger(long heldMb, long indexedMb) {
        var size = TableSize.newBuilder()
                .setHeld(heldMb * MB / 64)
                .setSnapshot(heldMb)
                .setWeight(heldMb * MB / 64)
                .setIndexed(indexedMb * MB / 64);
        List<CopyReport> copies = IntStream.range(0, 64)
                .mapToObj(shard ->
                        CopyReport.newBuilder().setShard(shard).setSize(size).build())
                .toList();
        return new NodeMemory("ledger", 0, 1000 * MB, copies, List.of());
    }

    private static NodeMemory host(String name, long regionMb) {
        var report = HostReport.newBuilder()
                .addRegions(RegionReport.newBuilder().setReady(true).setBytes(regionMb * MB))
                .setSnapshot(64);
        return new NodeMemory(name, 1, 1000 * MB, List.of(), List.of(report.build()));
    }
}
