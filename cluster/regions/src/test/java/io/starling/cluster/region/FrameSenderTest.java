package io.starling.cluster.region;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.links.Flow;
import io.starling.cluster.links.Flows;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.parts.Session;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import org.junit.jupiter.api.Test;

class FrameSenderTest implements FrameSender.Parts {
    private static final int PARTS = 20_000;
    private static final Address GATEWAY = new Address("gateway", Address.QUERIES);

    private final World world = new World(1);
    private final HostedPart part = new HostedPart();
    private final Flow flow = new Flows(
                    new Address("host", Address.FIRST_HOST), task -> {}, () -> (from, message) -> {})
            .to(GATEWAY, Traffic.LIVE);

    @Test
    void aHostWithLongTurnsSoonCatchesUpOnAWideLink() {
        var frames = new FrameSender(new Session(hostEnv(), GATEWAY, 1, 1), this, Long.MAX_VALUE, 0);
        flow.onQueued(1 << 20);
        for (int turn = 1; turn <= 20; turn++) {
            frames.moveTo(turn);
            for (int id = 0; id < PARTS; id++) {
                frames.entries.add(id, PartialEntries.Kind.DEAR, 1);
            }
            frames.send(1);
            frames.merge();
            while (frames.mayCatchUp()) {
                frames.writeLate();
                frames.postLate();
            }
            if (turn == 15) {
                assertThat(frames.isLate()).isTrue();
            }
            world.runFor(millis(20));
            flow.onGone(turn < 15 ? 0 : flow.backlog());
        }
        assertThat(frames.isLate()).isFalse();
    }

    private Env hostEnv() {
        SimNode node = world.node("host").boot();
        node.spawn(Address.FIRST_HOST, env -> (from, message) -> {});
        return new ForwardingEnv(node.env(Address.FIRST_HOST)) {
            @Override
            public void send(Address to, Envelope message, Traffic traffic) {
                flow.onQueued(message.getSerializedSize());
            }

            @Override
            public long backlog(Address to, Traffic traffic) {
                return flow.backlog();
            }

            @Override
            public boolean hasRoom(Address to, Traffic traffic) {
                return flow.hasRoom();
            }
        };
    }

    @Override
    public HostedPart find(long id) {
        return part;
    }

    @Override
    public int count() {
        return PARTS;
    }

    @Override
    public boolean differ() {
        return false;
    }

    @Override
    public void onFrameEnding() {}

    @Override
    public void onFrameSent() {}
}
