package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.WatchOp;
import java.util.function.IntSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber whose buffers take everything, so that only its own count shows how far it has read. */
final class UnreadFramesTest {
    private final Rig rig = new Rig(1, OBJECTS);
    private long pings;

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void oneThatIsASecondBehindGetsNoMoreUntilItHasReadAndThenTheNewestState(boolean eager) {
        var subscriber = new CheckingSubscriber(rig, eager);
        subscriber.watch("q", Callers.square(0, 0, Town.STEPS), true, 0);
        pingFor(2000, subscriber, () -> subscriber.frames);
        assertThat(rig.status.getSlowStreams()).isZero();

        int read = subscriber.frames;
        pingFor(1300, subscriber, () -> read);
        assertThat(rig.status.getSlowStreams()).isOne();
        int sent = subscriber.frames;
        pingFor(3000, subscriber, () -> read);
        assertThat(subscriber.frames).isEqualTo(sent);

        pingFor(300, subscriber, () -> subscriber.frames);
        assertThat(subscriber.frames - sent).isLessThan(100);
        assertThat(subscriber.behindMicros("q")).isLessThan(25_000);
        assertThat(subscriber.allFresh()).isTrue();
    }

    private void pingFor(int ms, CheckingSubscriber subscriber, IntSupplier read) {
        for (int left = ms; left > 0; left -= 100) {
            subscriber.submit(WatchOp.newBuilder().setPing(++pings).setFramesRead(read.getAsInt()));
            rig.world.runFor(millis(100));
        }
    }
}
