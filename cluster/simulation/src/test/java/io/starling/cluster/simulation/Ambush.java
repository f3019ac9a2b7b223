package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.NodeStatus;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Moment.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Brings about a change, strikes at the moment when it shows, and strikes again as the cluster answers that. */
final class Ambush {
    private static final long PATIENCE_NANOS = millis(3_000);

    private final Cluster cluster;
    private final World world;
    private final Moments moments;
    private final Faults faults;
    private final Consumer<String> log;
    private final SplittableRandom random;

    /** The kind of moment to strike at next, after letting a few pass. */
    private @Nullable Kind awaited;

    private int toPass;
    private int strikesLeft;
    private long sinceNanos;
    private List<String> cutOff = List.of();

    Ambush(Cluster cluster, Moments moments, Faults faults, Consumer<String> log) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.moments = moments;
        this.faults = faults;
        this.log = log;
        random = world.random().split();
    }

    /** Takes a whole cluster, and leaves it harmed. */
    void run(@Nullable Kind aim) {
        Kind first = aim != null ? aim : random.nextInt(3) == 0 ? Kind.VOTERS : anyKind();
        strikesLeft = random.nextBoolean() ? 2 : random.nextInt(1, 5);
        await(first);
        moments.listen(this::onMoment);
        provoke(first);
        world.runUntil(() -> awaited == null || world.nanos() - sinceNanos > PATIENCE_NANOS, 10 * PATIENCE_NANOS);
        moments.listen(moment -> {});
        world.runFor(random.nextLong(millis(random.nextInt(4) == 0 ? 0 : 1_000), millis(2_000)));
    }

    private void provoke(Kind kind) {
        switch (kind) {
            case VOTERS, COPIES -> faults.replace(pick(voters()));
            case LEADER -> faults.lose(cluster.status().getLeader());
            case REGIONS, GATEWAYS -> faults.lose(faults.anyNode());
            case RARE -> faults.strike(faults.anyNode());
        }
    }

    private void await(Kind kind) {
        awaited = kind;
        toPass = kind == Kind.LEADER ? 0 : random.nextInt(kind == Kind.VOTERS ? 2 : 4);
        sinceNanos = world.nanos();
    }

    private void onMoment(Moment moment) {
        if (moment.kind() != awaited || toPass-- > 0) {
            return;
        }
        boolean leads = moment.kind() == Kind.VOTERS || moment.kind() == Kind.LEADER;
        String victim =
                random.nextInt(leads ? 8 : 2) > 0 || moment.nodes().isEmpty() ? moment.sender() : pick(moment.nodes());
        log.accept("a moment of " + moment.kind() + " at " + moment.sender());
        strike(victim);
        if (--strikesLeft == 0) {
            awaited = null;
        } else {
            await(leads && random.nextInt(4) > 0 ? Kind.LEADER : anyKind());
        }
    }

    /**
     * Mostly it moves the partition, which lets those who were cut off act on what they still believe. The victim is
     * then alone, or has just enough others with it to go on.
     */
    private void strike(String victim) {
        if (random.nextInt(5) == 0) {
            world.after(0, () -> faults.lose(victim));
            return;
        }
        List<String> side = new ArrayList<>(List.of(victim));
        List<String> others = new ArrayList<>(cluster.names());
        int size = random.nextInt(4) < (cutOff.isEmpty() ? 3 : 1) ? 1 : others.size() / 2 + 1;
        others.remove(victim);
        others.removeAll(cutOff);
        while (side.size() < size && !others.isEmpty()) {
            side.add(others.remove(random.nextInt(others.size())));
        }
        log.accept("cut off only " + side);
        cutOff = side;
        world.network().heal();
        world.network().isolate(side);
    }

    private List<String> voters() {
        return cluster.status().getNodesList().stream()
                .filter(NodeStatus::getVoter)
                .map(NodeStatus::getName)
                .toList();
    }

    private Kind anyKind() {
        return pick(List.of(Kind.values()));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
