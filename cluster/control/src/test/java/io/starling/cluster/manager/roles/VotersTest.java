package io.starling.cluster.manager.roles;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.NodeRecord.Health;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the choice of voters with all other choices, over seeded layouts of machines, zones and slow nodes. */
class VotersTest {
    private static final int LAYOUTS = 3_000;

    @Test
    void theyAreTheMostThatOutliveAnyMachineAndZoneWhoeverIsSlow() {
        for (int seed = 0; seed < LAYOUTS; seed++) {
            var random = new Random(seed);
            List<NodeRecord> nodes = layout(random);
            List<String> voters = List.of("n0");
            for (int round = 0; round < 4; round++) {
                List<NodeRecord> now = withSomeSlow(nodes, random);
                voters = wanted(now, voters, random.nextBoolean());

                List<NodeRecord> picked = among(now, voters);
                assertThat(outlive(picked, now)).as("seed %d", seed).isTrue();
                assertThat(picked).as("seed %d", seed).hasSize(areThereFive(now, now) ? 5 : 3);
                if (areThereFive(now.stream().filter(Spread::isFit).toList(), now)) {
                    assertThat(picked).as("seed %d", seed).allMatch(Spread::isFit);
                }
                assertThat(wanted(now, voters, false)).as("seed %d", seed).isEqualTo(voters);
            }
        }
    }

    @Test
    void aSilentNodeWithNoSeatChangesNothing() {
        for (int seed = 0; seed < LAYOUTS; seed++) {
            List<NodeRecord> nodes = layout(new Random(seed));
            List<String> voters = wanted(nodes, List.of("n0"), true);

            nodes.add(node(99, 99, 99).toBuilder().setHealth(Health.SILENT).build());

            assertThat(wanted(nodes, voters, true)).as("seed %d", seed).isEqualTo(voters);
        }
    }

    /** Three to nine nodes, on up to eight machines in up to four zones. */
    private static List<NodeRecord> layout(Random random) {
        int[] zones = random.ints(random.nextInt(1, 9), 0, random.nextInt(1, 5)).toArray();
        List<NodeRecord> nodes = new ArrayList<>();
        for (int machine : random.ints(random.nextInt(3, 10), 0, zones.length).toArray()) {
            nodes.add(node(nodes.size(), machine, zones[machine]));
        }
        return nodes;
    }

    private static NodeRecord node(int number, int machine, int zone) {
        return NodeRecord.newBuilder()
                .setPeer(Peer.newBuilder().setNode("n" + number))
                .setMachine("m" + machine)
                .setZone("z" + zone)
                .setHosts(1)
                .setMayVote(true)
                .build();
    }

    private static List<NodeRecord> withSomeSlow(List<NodeRecord> nodes, Random random) {
        return nodes.stream()
                .map(node -> node.toBuilder()
                        .setHealth(random.nextInt(5) == 0 ? Health.SLOW : Health.FIT)
                        .build())
                .toList();
    }

    private static List<String> wanted(List<NodeRecord> nodes, List<String> voters, boolean calm) {
        var configuration = Configuration.of(
                Reconfiguration.newBuilder().addAllJoined(nodes).build(), 1);
        return new Voters(configuration, voters.get(0), node -> false)
                .wanted(new Situation(voters.get(0), voters, calm, 0));
    }

    private static List<NodeRecord> among(List<NodeRecord> nodes, List<String> names) {
        return nodes.stream()
                .filter(node -> names.contains(Configuration.name(node)))
                .toList();
    }

    private static boolean areThereFive(List<NodeRecord> candidates, List<NodeRecord> all) {
        return IntStream.range(0, 1 << candidates.size())
                .filter(bits -> Integer.bitCount(bits) == 5)
                .mapToObj(bits -> IntStream.range(0, candidates.size())
                        .filter(node -> (bits >> node & 1) == 1)
                        .mapToObj(candidates::get)
                        .toList())
                .anyMatch(five -> outlive(five, all));
    }

    private static boolean outlive(List<NodeRecord> voters, List<NodeRecord> all) {
        return outlive(voters, all, NodeRecord::getMachine) && outlive(voters, all, NodeRecord::getZone);
    }

    /** No voters can outlive each of only two machines or zones. */
    private static boolean outlive(List<NodeRecord> voters, List<NodeRecord> all, Function<NodeRecord, String> domain) {
        return Spread.count(all, domain) < 3 || !Spread.isLopsided(voters, domain);
    }
}
