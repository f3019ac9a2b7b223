package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final int HEAVY_BYTES = 100_000;

    private final World world = new World(1);

    @Test
    void busyNodesTakeTheirTurnsByTheClock() {
        List<Long> sends = run("gateway", Pacer.Stage.SEND, HEAVY_BYTES);
        List<Long> syncs = run("backup", Pacer.Stage.SYNC, HEAVY_BYTES);
        world.runFor(World.millis(800));

        assertThat(sends.subList(2, sends.size())).hasSizeBetween(97, 100).allMatch(micros -> micros % 8000 < 1000);
        assertThat(syncs.subList(2, syncs.size())).hasSizeBetween(197, 200).allMatch(micros -> micros % 4000 >= 3000);
    }

    @Test
    void aClockThatJumpsHoldsNothingUp() {
        List<Long> sends = run("gateway", Pacer.Stage.SEND, HEAVY_BYTES);
        for (int jump = 0; jump < 8; jump++) {
            world.node("gateway").jumpClock(jump % 2 == 0 ? -3_600_000_123L : 1_003_000);
            world.runFor(World.millis(100));
        }
        assertThat(sends).hasSizeBetween(92, 109);
    }

    @Test
    void lightWorkWaitsForNoTurn() {
        List<Long> sends = run("gateway", Pacer.Stage.SEND, 100);
        world.runFor(World.millis(100));
        assertThat(sends).hasSizeBetween(80, 101);
    }

    /** Starts a node that always has work, and returns the times on its wall clock at which it does it. */
    private List<Long> run(String node, Pacer.Stage stage, int bytes) {
        List<Long> times = new ArrayList<>();
        world.node(node).boot().spawn(Address.LEDGER, env -> worker(env, new Pacer(env, stage), bytes, times));
        return times;
    }

    private static Actor worker(Env env, Pacer pacer, int bytes, List<Long> times) {
        env.repeat(300_000, () -> {});
        return new Actor() {
            @Override
            public void onMessage(Address from, Envelope message) {}

            @Override
            public void onIdle() {
                if (pacer.isDue()) {
                    times.add(env.wallMicros());
                    pacer.onDone(bytes);
                }
            }
        };
    }
}
