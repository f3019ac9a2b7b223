package io.starling.cluster.node;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.GetReply;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two sound voters of three must serve, and answer rightly. */
class ThreeVotersTest {
    private static final List<String> ALL = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;

    @BeforeEach
    void start() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
        checkState(nodes.place("a", 1) == Outcome.APPLIED);
    }

    @Test
    void theyTakeWritesAcrossLongRoundTrips() {
        ALL.forEach(from -> allBut(from).forEach(to -> world.network().lengthen(from, to, millis(130))));
        world.runFor(millis(30_000));

        List<Outcome> outcomes = new ArrayList<>();
        for (int seq = 2; seq < 14; seq++) {
            outcomes.add(nodes.place(ALL.get(seq % ALL.size()), seq));
            world.runFor(millis(300));
        }

        assertThat(outcomes).containsOnly(Outcome.APPLIED);
    }

    @Test
    void oneSlowClockRevivesNoExpiredReport() {
        String leader = nodes.status("a").orElseThrow().getLeader();
        String sound = allBut(leader).get(0);
        world.node(allBut(leader).get(1)).jumpClock(-TimeUnit.MINUTES.toMicros(10));
        world.runFor(millis(5_000));
        checkState(!showsAnExpiredReport(sound, "before"));

        world.node(leader).crash();
        world.runFor(millis(5_000));

        assertThat(showsAnExpiredReport(sound, "after")).isFalse();
    }

    private boolean showsAnExpiredReport(String node, String id) {
        long fixMillis = world.node(node).wallMicros() / 1000 - TimeUnit.MINUTES.toMillis(9);
        var report = Write.newBuilder()
                .setId(id)
                .setSeq(1)
                .setLon(13)
                .setLat(52)
                .setTtlSeconds(30)
                .setFixTime(fixMillis);
        checkState(nodes.write(node, report.build()) == Outcome.APPLIED);
        return nodes.<GetReply>ask(reply -> nodes.ports(node).writes().get(id, reply))
                .orElseThrow()
                .hasObject();
    }

    private static List<String> allBut(String node) {
        return ALL.stream().filter(other -> !other.equals(node)).toList();
    }
}
