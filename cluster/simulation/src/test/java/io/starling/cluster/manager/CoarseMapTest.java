package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedContents;
import io.starling.cluster.wire.FeedRows;
import io.starling.cluster.wire.RegionReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A large fleet in one region, as when the load comes before the map has formed. */
class CoarseMapTest {
    private static final int NODES = 7;
    private static final int OBJECTS = 60_000;

    private final TestCluster cluster = new TestCluster(NODES);
    private List<Long> whole;

    @BeforeEach
    void loadOneRegion() {
        cluster.world.network().tap(CoarseMapTest::withoutSamples);
        assertThat(cluster.place(OBJECTS, 10)).containsOnly(Outcome.APPLIED);
        cluster.world.runFor(World.millis(300));
        ClusterStatus status = cluster.await(s -> s.getRegions(0).getObjects() == OBJECTS);
        assertThat(status.getRegionsList()).hasSize(2);
        whole = status.getRegionsList().stream().map(RegionStatus::getId).toList();
    }

    @Test
    void aServingRegionIsSplitManyWaysAtOnce() {
        cluster.world.network().tap((from, to, message) -> message);
        List<RegionStatus> regions = cluster.await(s -> s.getRegionsCount() > 2).getRegionsList();
        assertThat(regions).hasSizeGreaterThan(3 * NODES);
        assertWhole();
    }

    @Test
    void aRegionThatNoHostCanLoadIsSplitWithoutServing() {
        for (int node = 0; node < NODES; node++) {
            cluster.world.node(name(node)).crash();
        }
        cluster.world.network().tap(new SmallHosts());
        for (int node = 0; node < NODES; node++) {
            cluster.start(node);
        }
        assertWhole();
    }

    @Test
    void thePartsOfARegionOutliveIt() {
        cluster.world.network().tap((from, to, message) -> message.hasFeed() ? null : message);
        List<Long> parts = cluster.await(s -> s.getRegionsCount() > 2).getRegionsList().stream()
                .map(RegionStatus::getId)
                .filter(id -> !whole.contains(id))
                .toList();
        cluster.world.network().tap((from, to, message) -> {
            if (!message.getReport().hasHost()) {
                return message;
            }
            Envelope.Builder lost = message.toBuilder();
            lost.getReportBuilder()
                    .getHostBuilder()
                    .getRegionsBuilderList()
                    .forEach(region -> region.setLost(whole.contains(region.getId())));
            return lost.build();
        });
        assertThat(cluster.await(CoarseMapTest::allServe).getRegionsList())
                .extracting(RegionStatus::getId)
                .containsAnyElementsOf(parts);
        assertWhole();
    }

    private void assertWhole() {
        cluster.await(s -> allServe(s) && s.getProblemsCount() == 0);
        assertThat(cluster.seqsNear(10)).hasSize(OBJECTS).containsOnly(1L);
    }

    private static boolean allServe(ClusterStatus status) {
        return status.getRegionsCount() > NODES
                && status.getRegionsList().stream()
                        .allMatch(region -> region.getPhase().equals("serving"));
    }

    private static Envelope withoutSamples(Address from, Address to, Envelope message) {
        if (!message.getReport().hasHost()) {
            return message;
        }
        Envelope.Builder bare = message.toBuilder();
        bare.getReportBuilder().getHostBuilder().getRegionsBuilderList().forEach(RegionReport.Builder::clearSample);
        return bare.build();
    }

    /** Lets no region have more than a part of the fleet, so that a larger one stays loading for ever. */
    private static final class SmallHosts implements Network.Tap {
        private static final int MOST_BYTES = 10 * OBJECTS;

        private final Map<Long, Integer> bytes = new HashMap<>();

        @Override
        public Envelope pass(Address from, Address to, Envelope message) {
            if (!message.getFeed().hasContents()) {
                return message;
            }
            Envelope.Builder less = message.toBuilder();
            FeedContents.Builder contents =
                    less.getFeedBuilder().getContentsBuilder().clearRuns();
            for (FeedRows rows : message.getFeed().getContents().getRunsList()) {
                if (bytes.merge(rows.getRegion(), rows.getRows().size(), Integer::sum) < MOST_BYTES) {
                    contents.addRuns(rows);
                }
            }
            return less.build();
        }
    }
}
