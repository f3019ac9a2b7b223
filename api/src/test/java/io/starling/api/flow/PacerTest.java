package io.starling.api.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway whose ledger serves so many requests each millisecond, and whose regions index so many. Those report every 200 ms. */
class PacerTest {
    private static final long MILLI = 1_000;

    private record Report(long reached, long made) {}

    private final Pacer pacer = new Pacer(4);
    private final Overload overload = new Overload(150 * MILLI * 1000);
    private final ArrayDeque<Long> held = new ArrayDeque<>();
    private final ArrayDeque<Long> feed = new ArrayDeque<>();
    private final ArrayDeque<Report> reports = new ArrayDeque<>();
    private int reportsTakeMillis;
    private long now;
    private int unserved;
    private int indexed;
    private int refused;
    private long lastRefusal;
    private long longestLag;

    @ParameterizedTest(name = "reports take {0} ms")
    @ValueSource(ints = {0, 100, 300})
    void keepsSaturatedRegionsBusyAndBoundsTheirLag(int takeMillis) {
        reportsTakeMillis = takeMillis;
        run(3000, 4, 8, 2);
        run(5000, 4, 8, 2);
        assertThat(indexed).isGreaterThan(9800);
        assertThat(refused).isGreaterThan(9000);
        assertThat(longestLag).isLessThan(500 * MILLI);
        assertThat(now - lastRefusal).isLessThan(300 * MILLI);

        run(700, 1, 8, 2);
        run(300, 1, 8, 2);
        assertThat(refused).isZero();
        assertThat(lag()).isZero();
    }

    @Test
    void theBacklogOfALostGatewayIsLetInButAnOverloadThatOutlastsItIsNot() {
        run(1000, 1, 4, 4);
        run(450, 1, 4, 0);
        run(600, 2, 4, 3);
        assertThat(refused).isZero();
        run(3000, 2, 4, 1);
        assertThat(now - lastRefusal).isLessThan(300 * MILLI);
        assertThat(lag()).isLessThan(500 * MILLI);
    }

    @Test
    void aStallOfTheRegionsIsNoOverload() {
        run(1000, 1, 4, 4);
        run(700, 1, 4, 0);
        assertThat(refused).isZero();
        run(2000, 1, 4, 4);
        assertThat(refused).isZero();
        pacer.onSent(1_000_000, now);
        assertThat(pacer.hasRoom(now)).isTrue();
    }

    @Test
    void oneLateReportHoldsNothingBack() {
        run(1000, 1, 4, 4);
        pacer.onReport(now - 400 * MILLI, now, 300 * MILLI);
        pacer.onSent(1_000_000, now);
        assertThat(pacer.hasRoom(now)).isTrue();
    }

    private void run(int millis, int offered, int capacity, int regionCapacity) {
        indexed = 0;
        refused = 0;
        longestLag = 0;
        for (int i = 0; i < millis; i++) {
            for (int j = 0; j < regionCapacity && !feed.isEmpty(); j++, indexed++) {
                feed.remove();
            }
            if (now % (200 * MILLI) == 0) {
                reports.add(new Report(feed.isEmpty() ? now : feed.element() - 1, now));
            }
            if (!reports.isEmpty() && now - reports.element().made >= reportsTakeMillis * MILLI) {
                pacer.onReport(reports.element().reached, reports.remove().made, 300 * MILLI);
            }
            now += MILLI;
            offer(offered);
            for (int j = 0; j < capacity && unserved > 0; j++, unserved--) {
                feed.add(now);
            }
            longestLag = Math.max(longestLag, lag());
        }
    }

    private void offer(int requests) {
        for (int j = 0; j < requests; j++) {
            held.add(now);
        }
        for (; !held.isEmpty() && pacer.hasRoom(now); unserved++) {
            pacer.onSent(1, now);
            held.remove();
        }
        overload.onWait(waitNanos(), 1000 * now);
        for (; overload.givesUp(waitNanos(), 1000 * now); refused++) {
            lastRefusal = now;
            held.remove();
        }
    }

    private long waitNanos() {
        return held.isEmpty() ? 0 : 1000 * (now - held.element());
    }

    private long lag() {
        return feed.isEmpty() ? 0 : now - feed.element();
    }
}
