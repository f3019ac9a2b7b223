package io.starling.cluster.manager;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RegionReport;
import java.util.Collection;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SettlingTest {
    private static final int NODES = 80;

    /** The others are voters, gateways or ledger nodes. */
    private static final int LEAST_HOSTS = 69;

    private static final int OBJECTS = 6_000;
    /** So many are worth all hosts. */
    private static final int STANDS_FOR = 50;

    private final SplittableRandom random = new SplittableRandom(36);

    @Test
    void aCrowdOfSmallRegionsSettlesAtAboutTwoBoxesForEachHost() {
        var cluster = new TestCluster(NODES);
        cluster.world.network().tap(this::withNoise);
        cluster.world.network().magnifyRegions(STANDS_FOR);
        cluster.place(OBJECTS, 10);
        cluster.world.runFor(World.millis(40_000));
        long lastRegion = lastRegion(cluster.await(s -> true));
        cluster.world.runFor(World.millis(30_000));

        ClusterStatus status = cluster.await(s -> true);
        assertThat(lastRegion(status)).isEqualTo(lastRegion);
        assertThat(lastRegion).as("regions built on the way").isLessThan(4 * LEAST_HOSTS * 6L / 5);
        assertThat(status.getRegionsCount()).isLessThan(4 * NODES);
        Collection<Long> objectsByHost = status.getRegionsList().stream()
                .collect(groupingBy(RegionStatus::getOwner, summingLong(RegionStatus::getObjects)))
                .values();
        assertThat(objectsByHost)
                .hasSizeGreaterThanOrEqualTo(LEAST_HOSTS)
                .allMatch(objects -> objects > 0 && objects < 3 * OBJECTS / NODES * STANDS_FOR);
    }

    private static long lastRegion(ClusterStatus status) {
        return status.getRegionsList().stream()
                .mapToLong(RegionStatus::getId)
                .max()
                .orElseThrow();
    }

    /** Objects come and go, and wide queries from elsewhere cover a region however small it is. */
    private Envelope withNoise(Address from, Address to, Envelope message) {
        if (!message.getReport().hasHost()) {
            return message;
        }
        Envelope.Builder noisy = message.toBuilder();
        for (RegionReport.Builder region :
                noisy.getReportBuilder().getHostBuilder().getRegionsBuilderList()) {
            int guests = 20 * random.nextInt(5);
            region.setObjects((int) (region.getObjects() * random.nextDouble(0.8, 1.2)))
                    .setQueries(guests)
                    .setGuestQueries(guests);
        }
        return noisy.build();
    }
}
