package io.starling.server.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.NodeRoom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapWatchTest {
    private final NodeRoom room = new NodeRoom(100);
    private long liveBytes;
    private long garbageBytes;
    private long nanos;
    private int youngSinceMarking;
    private final HeapWatch watch =
            new HeapWatch(room, () -> liveBytes + garbageBytes, () -> garbageBytes = 0, () -> {}, () -> nanos);

    @Test
    void aSmallHeapKeepsALargerShareSpare() {
        assertThat(HeapWatch.limitBytes(64 << 20, 6 << 20) >> 20).isEqualTo(41);
        assertThat(HeapWatch.limitBytes(128 << 20, 6 << 20) >> 20).isEqualTo(98);
        assertThat(HeapWatch.limitBytes(1006 << 20, 6 << 20) >> 20).isEqualTo(850);
    }

    @Test
    void garbageMakesNoShortage() {
        liveBytes = 50;
        for (int look = 0; look < 2; look++) {
            garbageBytes = 60;
            watch.look();
            assertThat(room.usedBytes()).isEqualTo(50);
        }
        assertThat(garbageBytes).as("the second look came too soon to collect").isEqualTo(60);
    }

    @Test
    void norDoesGarbageThatOnlyLaterCollectionsFree() {
        liveBytes = 50;
        garbageBytes = 100;
        watchWithMarkings().look();
        assertThat(room.usedBytes()).isLessThanOrEqualTo(90);
    }

    @Test
    @ExpectedToFail(
            value = "strict-2: garbage in a low reading counts, so a burst of watches that would fit ends streams",
            withExceptions = AssertionError.class)
    void norDoesGarbageUnderABurstOfCharges() {
        liveBytes = 40;
        garbageBytes = 49;
        watch.look();

        room.charge(20);
        boolean wasShort = room.isShort();
        liveBytes += 20;
        watch.look();

        assertThat(wasShort || room.isShort()).isFalse();
    }

    @Test
    void aHeapThatIsReallyFullIsSoonBelieved() {
        liveBytes = 110;
        watchWithMarkings().look();
        assertThat(room.isShort()).isTrue();
        assertThat(youngSinceMarking).isEqualTo(2);
    }

    @Test
    void chargesCountUntilTheyAreMeasured() {
        liveBytes = 50;
        watch.look();
        room.charge(40);
        assertThat(room.fits(20)).isFalse();
        liveBytes += 10;
        watch.look();
        assertThat(room.fits(40)).isTrue();
    }

    @Test
    void whatIsShedEndsAShortageBeforeItIsCollected() {
        room.charge(30);
        liveBytes = 110;
        watch.look();
        assertThat(room.isShort()).isTrue();

        room.charge(-30);
        liveBytes -= 20;
        garbageBytes += 20;
        watch.look();
        assertThat(room.isShort()).isFalse();

        nanos += SECONDS.toNanos(10);
        watch.look();
        assertThat(room.usedBytes()).isEqualTo(90);
    }

    /** As under G1. */
    private HeapWatch watchWithMarkings() {
        Runnable collectYoung = () -> garbageBytes -= ++youngSinceMarking > 1 ? Math.min(25, garbageBytes) : 0;
        return new HeapWatch(
                room, () -> liveBytes + garbageBytes, () -> youngSinceMarking = 0, collectYoung, () -> nanos);
    }
}
