package io.starling.cluster.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class DoorTest {
    private static final long MILLI = 1_000_000;
    private static final int ROWS = 500;

    private final Door door = new Door(0);
    private final ArrayDeque<Door.Ticket> queue = new ArrayDeque<>();
    private long nowNanos;
    private int served;
    private int refused;
    private long lastWaitNanos;

    /** Offers and serves this many requests each millisecond. */
    private void run(int millis, int offered, int capacity, boolean behind) {
        served = 0;
        refused = 0;
        for (int i = 0; i < millis; i++) {
            nowNanos += MILLI;
            door.onCut(nowNanos, behind, nowNanos);
            for (int j = 0; j < offered; j++) {
                Door.Ticket ticket = door.admit(ROWS, nowNanos);
                if (ticket == null) {
                    refused++;
                } else {
                    queue.add(ticket);
                }
            }
            for (int j = 0; j < capacity && !queue.isEmpty(); j++, served++) {
                Door.Ticket ticket = queue.remove();
                lastWaitNanos = nowNanos - ticket.arrivedNanos;
                door.onSettled(ticket);
                door.onReplied(ticket, true, nowNanos);
            }
        }
    }

    @Test
    void atTwiceTheCapacityItKeepsTheThroughputAndBoundsTheWait() {
        run(3000, 2, 1, false);
        run(3000, 2, 1, false);
        assertThat(served).isEqualTo(3000);
        assertThat(lastWaitNanos).isLessThan(300 * MILLI);
        assertThat(door.shedding()).isTrue();
        run(1000, 1, 2, false);
        assertThat(door.shedding()).isFalse();
    }

    @Test
    void aStallIsNoOverload() {
        run(1000, 1, 4, false);
        run(700, 1, 0, false);
        assertThat(refused).isZero();
        assertThat(door.settled()).isEqualTo(1001 * MILLI);
        run(2000, 1, 4, false);
        assertThat(refused).isZero();
        assertThat(door.settled()).isEqualTo(nowNanos);
    }

    @Test
    void refusesPartOfTheTrafficWhileTheRegionsAreBehind() {
        run(1000, 1, 4, true);
        assertThat(refused).isBetween(100, 500);
        run(2000, 1, 4, false);
        assertThat(door.shedding()).isFalse();
    }
}
