package io.starling.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Traffic;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The feeds take 80% of the links. To catch up on a whole fleet with the rest takes a host 3.2 s at best. */
class ShortLinksTest {
    private static final double USUAL_CAP = 1.25;

    private FeedMesh mesh = new FeedMesh(1, 8_000, false);

    ShortLinksTest() {
        mesh.cap(USUAL_CAP);
    }

    @AfterEach
    void allRegionsAreExactInTheEnd() {
        mesh.cap(100);
        mesh.run(200);

        assertThat(mesh.hosts).flatMap(host -> host.regions).allMatch(FeedMesh.Region::isExact);
        assertThat(mesh.world.network().givenUp()).isZero();
    }

    @Test
    void aPauseCostsFewerBytesThanKeepingUpAndMakesNoOtherHostLate() {
        long before = mesh.sentBytes();
        List<FeedMesh.Host> others = mesh.hosts.subList(1, mesh.hosts.size());
        mesh.freeze("n0");
        List<Long> lags = mesh.run(4_000, others);
        mesh.world.node("n0").resume();
        mesh.world.network().heal();
        lags.addAll(mesh.run(6_000, others));

        assertThat(FeedMesh.millisUntilFresh(lags)).isZero();
        assertThat(mesh.sentBytes() - before).isLessThan(10 * mesh.usualBytes);
        assertThat(FeedMesh.millisUntilFresh(mesh.run(1_000))).isZero();
    }

    @Test
    void aSqueezeOfAllLinksEndsSoonAfterItsCause() {
        mesh.cap(0.45);
        assertThat(FeedMesh.millisUntilFresh(mesh.run(2_000))).isEqualTo(2_000);
        mesh.cap(USUAL_CAP);

        assertThat(FeedMesh.millisUntilFresh(mesh.run(5_000))).isLessThan(3_000);
    }

    @ParameterizedTest(name = "queries wait for it: {0}")
    @ValueSource(booleans = {false, true})
    void aNewRegionLoadsAsRepairUnlessQueriesWaitForIt(boolean awaited) {
        long before = mesh.world.network().bytes(Traffic.REPAIR).get("contents");
        FeedMesh.Host host = mesh.hosts.get(0);
        host.closeLast();
        FeedMesh.Region region = host.open(3);
        region.feed.setAwaited(awaited);
        List<Long> lags = mesh.run(10_000);

        assertThat(region.feed.wasFilled()).isTrue();
        assertThat(mesh.world.network().bytes(Traffic.REPAIR).get("contents") == before)
                .isEqualTo(awaited);
        assertThat(lags).allMatch(lag -> awaited || lag < 200);
    }

    /** Rows that are alike need only 5 Mbit/s. One seed alone may pass by luck. */
    @Test
    void allThatHoldsOnVeryNarrowLinksToo() {
        for (Runnable scenario : List.<Runnable>of(
                this::aSqueezeOfAllLinksEndsSoonAfterItsCause,
                this::aPauseCostsFewerBytesThanKeepingUpAndMakesNoOtherHostLate,
                () -> aNewRegionLoadsAsRepairUnlessQueriesWaitForIt(true))) {
            for (int seed = 1; seed <= 8; seed++) {
                mesh = new FeedMesh(seed, 8_000, true);
                mesh.cap(USUAL_CAP);
                try {
                    scenario.run();
                } finally {
                    mesh.cap(100);
                    mesh.run(2_000); // Regions must become exact after a miss too, and a late host may be resting.
                }
            }
        }
    }
}
