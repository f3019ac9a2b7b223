package io.starling.cluster.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.NodeRoom;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final long MILLI = 1_000_000;
    private static final int ROWS = 500;

    private final NodeRoom room = new NodeRoom(86 << 20);
    private final Admission admission = new Admission(room, 0);
    private final ArrayDeque<Long> queue = new ArrayDeque<>();
    private long nowNanos;
    private int served;
    private int refused;
    private long refusedNanos;
    private long lastWaitNanos;

    /** The snapshot of each request that the regions have yet to index. */
    private final ArrayDeque<Long> feed = new ArrayDeque<>();

    private long reportedSnapshot;
    private int indexed;

    /** Each millisecond, offers, serves and indexes this many requests. Late regions report every 200 ms. */
    private void run(int millis, int offered, int capacity, int regionCapacity) {
        served = 0;
        refused = 0;
        indexed = 0;
        for (int i = 0; i < millis; i++) {
            for (int j = 0; j < regionCapacity && !feed.isEmpty(); j++, indexed++) {
                feed.remove();
            }
            if (nowNanos % (200 * MILLI) == 0) {
                reportedSnapshot = regionLagNanos() > 100 * MILLI ? feed.element() - 1 : 0;
            }
            nowNanos += MILLI;
            admission.onAbsorbed(reportedSnapshot == 0 ? nowNanos : reportedSnapshot, nowNanos);
            for (int j = 0; j < offered; j++) {
                if (admission.admit(ROWS, true)) {
                    queue.add(nowNanos);
                } else {
                    refused++;
                    refusedNanos = nowNanos;
                }
            }
            for (int j = 0; j < capacity && !queue.isEmpty(); j++, served++) {
                long admittedNanos = queue.remove();
                lastWaitNanos = nowNanos - admittedNanos;
                admission.onReplied(ROWS, 0, admittedNanos, nowNanos);
                feed.add(nowNanos);
            }
        }
    }

    private long regionLagNanos() {
        return feed.isEmpty() ? 0 : nowNanos - feed.element();
    }

    @Test
    void atTwiceTheCapacityItKeepsTheThroughputAndBoundsTheWait() {
        run(3000, 2, 1, 8);
        run(3000, 2, 1, 8);
        assertThat(served).isEqualTo(3000);
        assertThat(lastWaitNanos).isLessThan(300 * MILLI);
        assertThat(stillRefuses()).isTrue();
        run(1000, 1, 2, 8);
        assertThat(stillRefuses()).isFalse();
    }

    @Test
    void aLoadThatCameInUnderAHigherLimitKeepsNoLiveWriteOut() {
        assertThat(admission.admit(200_000, false)).isTrue();
        admission.addLoad(200_000);
        for (long ms = 400; ms <= 2000; ms += 400) {
            assertThat(admission.admit(1, true)).isTrue();
            admission.onReplied(1, 0, (ms - 300) * MILLI, ms);
            admission.onAbsorbed(ms, ms * MILLI);
        }
        assertThat(admission.admit(1, false)).isFalse();
    }

    @Test
    void aNodeThatRunsShortLetsInLittleMoreButNeverNothing() {
        room.onMeasured(room.limitBytes() - (7 << 20));
        assertThat(fillMiB(false)).isEqualTo(8);
        assertThat(fillMiB(true)).isZero();
        admission.onReplied(8, 8 << 20, 0, 0);
        assertThat(room.usedBytes()).isEqualTo(room.limitBytes() - (7 << 20));

        room.onMeasured(2 * room.limitBytes());
        assertThat(fillMiB(false)).isEqualTo(3);
        assertThat(fillMiB(true)).isEqualTo(3);
    }

    @Test
    void aNodeWithRoomLetsInAllThatIsDocumented() {
        assertThat(fillMiB(false)).isEqualTo(32);
        assertThat(fillMiB(true)).isEqualTo(32);
    }

    private boolean stillRefuses() {
        return nowNanos - refusedNanos <= 300 * MILLI;
    }

    private int fillMiB(boolean live) {
        int mib = 0;
        for (; admission.admit(1, live); mib++) {
            admission.onPacked(1 << 20, 0);
        }
        return mib;
    }

    @Test
    void aStallIsNoOverload() {
        run(1000, 1, 4, 8);
        run(700, 1, 0, 8);
        assertThat(refused).isZero();
        run(2000, 1, 4, 8);
        assertThat(refused).isZero();
    }

    @Test
    void keepsSaturatedRegionsBusyAndBoundsTheirLag() {
        run(3000, 4, 8, 2);
        run(5000, 4, 8, 2);
        assertThat(indexed).isGreaterThan(9800);
        assertThat(refused).isGreaterThan(9000);
        assertThat(regionLagNanos()).isLessThan(500 * MILLI);
        assertThat(stillRefuses()).isTrue();
        run(1000, 1, 8, 2);
        assertThat(stillRefuses()).isFalse();
        assertThat(regionLagNanos()).isZero();
    }

    @Test
    void theBacklogOfALostGatewayIsLetInButAnOverloadThatOutlastsItIsNot() {
        run(1000, 1, 4, 4);
        run(450, 1, 4, 0);
        run(600, 2, 4, 3);
        assertThat(refused).isZero();
        run(3000, 2, 4, 1);
        assertThat(stillRefuses()).isTrue();
        assertThat(regionLagNanos()).isLessThan(500 * MILLI);
    }

    @Test
    void aStallOfTheRegionsIsNoOverload() {
        run(1000, 1, 4, 4);
        run(700, 1, 4, 0);
        assertThat(refused).isZero();
        run(2000, 1, 4, 4);
        assertThat(refused).isZero();
    }
}
