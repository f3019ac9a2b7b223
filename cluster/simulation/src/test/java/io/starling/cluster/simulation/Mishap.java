package io.starling.cluster.simulation;

import io.starling.api.v1.DrainRequest;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.SimNode;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;

/** A fault of a {@link Drill}, which lasts until it is mended. It is written like {@code cut:gateway:ledger}. */
record Mishap(Harm harm, List<Role> roles) {
    enum Harm {
        /** The machine is cut off without a word. */
        LOSE(1),
        /** Its whole zone is. */
        ZONE(1),
        PAUSE(1),
        /** Its process is killed, and starts young when it is mended. */
        CRASH(1),
        /** The machine runs for 5 ms in every 50. */
        SLOW(1),
        DRAIN(1),
        /** Nothing passes between the two. */
        CUT(2),
        /** Nothing passes from the first to the second. */
        MUTE(2),
        /** No message passes between the two that needs a full packet. */
        LARGE(2),
        /** One packet in a hundred is lost, everywhere. */
        LOSS(0),
        /** Every machine loses power. */
        BLACKOUT(0);

        final int roles;

        Harm(int roles) {
            this.roles = roles;
        }
    }

    private static final int FULL_PACKET_BYTES = 1_400;

    static Mishap parse(String text) {
        String[] words = text.toUpperCase(Locale.ROOT).split(":", -1);
        var mishap = new Mishap(
                Harm.valueOf(words[0]),
                Arrays.stream(words).skip(1).map(Role::valueOf).toList());
        if (mishap.roles.size() != mishap.harm.roles) {
            throw new IllegalArgumentException("'" + text + "' must name " + mishap.harm.roles + " roles");
        }
        return mishap;
    }

    /** Returns the nodes that it has picked, which are none if nobody has one of its roles. */
    List<String> inflict(Cluster cluster, Function<Role, List<String>> holders) {
        Network network = cluster.world.network();
        if (harm == Harm.LOSS) {
            network.packetLoss(0.01);
            return List.of("all");
        }
        if (harm == Harm.BLACKOUT) {
            cluster.world.nodes().forEach(SimNode::powerLoss);
            return List.of("all");
        }
        List<String> firsts = holders.apply(roles.get(0));
        if (firsts.isEmpty()) {
            return List.of();
        }
        String one = firsts.get(0);
        if (harm.roles == 1) {
            strike(cluster, one);
            return List.of(one);
        }
        return holders.apply(roles.get(1)).stream()
                .filter(other -> !other.equals(one))
                .findFirst()
                .map(other -> {
                    sever(network, one, other);
                    if (harm != Harm.MUTE) {
                        sever(network, other, one);
                    }
                    return List.of(one, other);
                })
                .orElse(List.of());
    }

    private void strike(Cluster cluster, String victim) {
        switch (harm) {
            case LOSE -> cluster.cutOff(cluster.onMachineOf(victim));
            case ZONE -> cluster.cutOff(cluster.inZoneOf(victim));
            case PAUSE -> cluster.world.node(victim).pause();
            case CRASH -> cluster.world.node(victim).crash();
            case SLOW -> cluster.world.node(victim).machine().throttle(0.1);
            default -> cluster.drain(DrainRequest.newBuilder().setNode(victim).setBrief(true));
        }
    }

    private void sever(Network network, String from, String to) {
        if (harm == Harm.LARGE) {
            network.dropLarge(from, to, FULL_PACKET_BYTES);
        } else {
            network.cut(from, to);
        }
    }

    @Override
    public String toString() {
        return String.join(
                        ":",
                        Stream.concat(Stream.of(harm), roles.stream())
                                .map(Enum::name)
                                .toList())
                .toLowerCase(Locale.ROOT);
    }
}
