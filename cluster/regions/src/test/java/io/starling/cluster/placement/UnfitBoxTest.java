package io.starling.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.placement.ModelCluster.Member;
import io.starling.model.geo.Box;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Boxes that hold more than a host has memory for. */
class UnfitBoxTest {
    private static final double MOST_OBJECTS = 300_000;

    private final ModelCluster cluster = new ModelCluster(1, 5, 1);

    @BeforeEach
    void loadACity() {
        cluster.members.values().forEach(UnfitBoxTest::makeSmall);
        cluster.traffic.city(0, 500_000, 0);
        cluster.settle();
    }

    @Test
    void aPileLeavesOnlyItsOwnSpotWithoutARegion() {
        pileUp();
        cluster.run(5);

        assertThat(unservedPlaces()).isOne();
        assertThat(cluster.round.problems()).anyMatch(problem -> problem.startsWith("No host has had the memory"));
    }

    @Test
    void itIsTriedLessAndLessOftenUntilItHasSpread() {
        pileUp();
        cluster.run(20);
        int tries = cluster.unfitRegions;
        cluster.run(60);
        assertThat(cluster.unfitRegions - tries).isBetween(3, 4);

        cluster.traffic.clear().city(0, 500_000, 0);
        cluster.await(20, cluster::isWhole);
    }

    @Test
    void aClusterThatRestartsDoesNotWaitForIt() {
        pileUp();
        cluster.run(5);
        cluster.members.values().forEach(cluster::restart);
        cluster.members.values().forEach(UnfitBoxTest::makeSmall);
        cluster.elect();

        cluster.await(5, () -> !cluster.round.holes());
        assertThat(unservedPlaces()).isOne();
    }

    @Test
    void aHostWithMoreMemoryGetsIt() {
        pileUp();
        cluster.run(20);
        Member large = cluster.start("large", "large", "z0");
        large.budgetBytes = 150_000_000;
        large.slowness = 3;

        cluster.await(30, () -> unservedPlaces() == 0);
    }

    @Test
    void aBoxThatIsTooLargeForLittleWorkIsHalvedAndStaysSo() {
        cluster.members.values().forEach(member -> {
            member.mostObjects = 20_000;
            member.budgetBytes = 1_400_000;
        });
        cluster.run(60);
        int tries = cluster.unfitRegions;
        cluster.run(120);

        assertThat(unservedPlaces()).isZero();
        assertThat(cluster.unfitRegions).isEqualTo(tries);
    }

    private static void makeSmall(Member member) {
        member.mostObjects = MOST_OBJECTS;
        member.budgetBytes = (long) (100 * MOST_OBJECTS);
    }

    private void pileUp() {
        cluster.traffic.crowd(0, 0, 1e6, 0, 0, 0);
    }

    private long unservedPlaces() {
        return places(Box.GLOBE)
                - cluster.boxes().entrySet().stream()
                        .filter(box -> box.getValue().stream().anyMatch(cluster::isReady))
                        .mapToLong(box -> places(box.getKey()))
                        .sum();
    }

    private static long places(Box box) {
        return ((long) box.east() - box.west() + 1) * ((long) box.north() - box.south() + 1);
    }
}
