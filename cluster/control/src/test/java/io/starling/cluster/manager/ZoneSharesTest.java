package io.starling.cluster.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Region;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ZoneSharesTest {
    private static final List<String> ZONES = List.of("a", "b", "c");

    @Test
    void eachTwinKeepsItsShareAndNoMoreResultsCrossZonesThanMust() {
        var random = new Random(1);
        for (int round = 0; round < 300; round++) {
            List<String> gateways = random.ints(1 + random.nextInt(8), 0, 3)
                    .mapToObj(ZONES::get)
                    .toList();
            List<Region> twins = random.ints(2 + random.nextInt(3), 0, 3)
                    .mapToObj(zone -> twin(ZONES.get(zone), 1 + random.nextInt(16)))
                    .toList();
            var shares = new ZoneShares(gateways, ZoneSharesTest::zoneOf);
            double[] taken = new double[twins.size()];
            double local = 0;
            for (String zone : gateways) {
                List<Region> seen = shares.seenFrom(zone, twins);
                for (int i = 0; i < taken.length; i++) {
                    taken[i] += part(seen.get(i), seen) / gateways.size();
                }
                local += partIn(zone, seen) / gateways.size();
            }

            for (int i = 0; i < taken.length; i++) {
                assertThat(taken[i]).as("round %d", round).isCloseTo(part(twins.get(i), twins), within(0.001));
            }
            double mostLocal = ZONES.stream()
                    .mapToDouble(zone -> Math.min(
                            partIn(zone, twins), Collections.frequency(gateways, zone) / (double) gateways.size()))
                    .sum();
            assertThat(local).as("round %d", round).isCloseTo(mostLocal, within(0.001));
        }
    }

    private static Region twin(String zone, int share) {
        return Region.newBuilder()
                .setOwner(Peer.newBuilder().setNode(zone))
                .setPhase(Region.Phase.SERVING)
                .setShare(share)
                .build();
    }

    private static String zoneOf(Region region) {
        return region.getOwner().getNode();
    }

    private static double partIn(String zone, List<Region> twins) {
        return twins.stream()
                .filter(twin -> zoneOf(twin).equals(zone))
                .mapToDouble(twin -> part(twin, twins))
                .sum();
    }

    private static double part(Region twin, List<Region> twins) {
        return twin.getShare() / twins.stream().mapToDouble(Region::getShare).sum();
    }
}
