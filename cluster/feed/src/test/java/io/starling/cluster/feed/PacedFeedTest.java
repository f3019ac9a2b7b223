package io.starling.cluster.feed;

import static io.starling.cluster.sim.World.millis;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.FeedSubscribe;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** One host catches up at a ledger node whose links are full, or that feeds another host too. */
class PacedFeedTest {
    private static final long FIRST_SNAPSHOT = 1;
    private static final long TWO_SHARDS = 0b11;

    private final World world = new World(1);
    private final FakeShards shards = new FakeShards(new SplittableRandom(1));
    private final FeedPublisher publisher;
    private long snapshot = FIRST_SNAPSHOT;
    private long caughtUp;
    private long silenceOnFullLink;

    PacedFeedTest() {
        world.node("ledger").boot().spawn(Address.LEDGER, env -> (from, message) -> {});
        publisher = new FeedPublisher(new ForwardingEnv(world.node("ledger").env(Address.LEDGER)) {
            @Override
            public long silenceOnFullLink(String node) {
                return silenceOnFullLink;
            }

            @Override
            public void send(Address to, Envelope message, Traffic traffic) {
                for (FeedProgress through : message.getFeed().getData().getThroughList()) {
                    caughtUp |= to.node().equals("host") && through.getSnapshot() == snapshot ? through.getShards() : 0;
                }
            }
        });
        shards.slots = 1_000;
        shards.changedShards = 2;
        shards.attach(publisher, snapshot);
    }

    @Test
    void secondsOfChangesComeBitByBit() {
        cutFor(300);
        subscribe(since(TWO_SHARDS, FIRST_SNAPSHOT));
        assertThat(caughtUp).isEqualTo(1);

        world.runFor(millis(3_000));
        cutFor(1); // A publisher looks at its sessions after each cut.
        world.runFor(millis(10));
        assertThat(caughtUp).isEqualTo(TWO_SHARDS);
    }

    @Test
    void soTheyDoOverWideLinksWhileAnotherHostIsOnTime() {
        silenceOnFullLink = Long.MAX_VALUE;
        cutFor(300);
        var onTime = since(TWO_SHARDS, snapshot).setNumber(1).setGrantedBytes(1 << 20);
        publisher.onMessage(
                new Address("other", Address.FIRST_HOST),
                FeedMessage.newBuilder().setSession(1).setSubscribe(onTime).build());
        world.runFor(millis(10));

        subscribe(since(TWO_SHARDS, FIRST_SNAPSHOT));

        assertThat(Long.bitCount(caughtUp)).isOne();
    }

    @Test
    void anOutageAmongTheMissedSnapshotsIsNotWaitedFor() {
        cutFor(3);
        snapshot += HOURS.toMicros(1);
        cutFor(3);
        subscribe(since(TWO_SHARDS, FIRST_SNAPSHOT));

        assertThat(caughtUp).isEqualTo(TWO_SHARDS);
    }

    @Test
    void aNewHostDoesNotWaitForChangesThatItIsNeverSent() {
        cutFor(300);
        subscribe(since(TWO_SHARDS, FIRST_SNAPSHOT).setEmpty(TWO_SHARDS));

        assertThat(caughtUp).isEqualTo(TWO_SHARDS);
    }

    @Test
    void aHostThatHasCaughtUpFailsOverAtOnce() {
        cutFor(300);
        subscribe(since(1, FIRST_SNAPSHOT));
        send(FeedMessage.newBuilder()
                .setAmendment(since(TWO_SHARDS, snapshot - 80_000).setNumber(2)));

        assertThat(caughtUp).isEqualTo(TWO_SHARDS);
    }

    private void cutFor(int cuts) {
        for (int cut = 0; cut < cuts; cut++) {
            snapshot += 10_000;
            shards.cut(snapshot, 10);
        }
    }

    private static FeedSubscribe.Builder since(long shards, long snapshot) {
        return FeedSubscribe.newBuilder()
                .addSince(FeedProgress.newBuilder().setShards(shards).setSnapshot(snapshot));
    }

    private void subscribe(FeedSubscribe.Builder wanted) {
        send(FeedMessage.newBuilder().setSubscribe(wanted.setNumber(1).setGrantedBytes(1 << 20)));
    }

    private void send(FeedMessage.Builder message) {
        publisher.onMessage(
                new Address("host", Address.FIRST_HOST), message.setSession(1).build());
        world.runFor(millis(10));
    }
}
