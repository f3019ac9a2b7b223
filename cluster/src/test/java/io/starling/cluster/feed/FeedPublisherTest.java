package io.starling.cluster.feed;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FeedPublisherTest {
    /** Code that runs for the first time is slow, and the hosts of a lost node turn a few milliseconds apart. */
    @Test
    void aHostThatTurnsDoesNotWaitOutTheRestAfterASlowStep() {
        var world = new World(1);
        List<String> fed = new ArrayList<>();
        world.node("ledger").boot().spawn(Address.LEDGER, env -> (from, message) -> {});
        var publisher = new FeedPublisher(new ForwardingEnv(world.node("ledger").env(Address.LEDGER)) {
            @Override
            public long nanos() {
                return super.nanos() + millis(50) * fed.size();
            }

            @Override
            public void send(Address to, Envelope message, Traffic traffic) {
                fed.add(to.node());
            }
        });
        var shards = new FakeShards(new SplittableRandom(1));
        shards.attach(publisher, 1);
        shards.cut(2, 10);

        for (String host : List.of("first", "second")) {
            FeedMessage.Builder message = FeedMessage.newBuilder().setSession(1);
            message.getSubscribeBuilder()
                    .setNumber(1)
                    .setGrantedBytes(1 << 20)
                    .addSinceBuilder()
                    .setShards(1)
                    .setSnapshot(1);
            publisher.onMessage(new Address(host, Address.FIRST_HOST), message.build());
            world.runFor(millis(10));
        }

        assertThat(fed).containsExactly("first", "second");
    }
}
