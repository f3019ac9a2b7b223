package io.starling.cluster.links;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Traffic;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** A link of any width, whose receiver gets to run only now and then. */
class SendQueueTest implements SendQueue.Wire<String> {
    private static final int BYTES_PER_MILLI = 10_000;

    private final Flow flow = new Flows(new Address("a", Address.LEDGER), task -> {}, () -> (from, message) -> {})
            .to(new Address("b", Address.FIRST_HOST), Traffic.LIVE);
    private int asks;

    @CartesianTest(name = "every {0} ms, in one receipt: {1}")
    void aPeerThatIsShortOfCpuStillGetsAllThatIsSent(
            @Values(ints = {20, 50, 150}) int apartMillis, @Values(booleans = {true, false}) boolean together) {
        var queue = new SendQueue<>(this, new FullLinks(0), "b");

        for (int now = 1; now <= 3000; now++) {
            flow.onQueued(BYTES_PER_MILLI);
            queue.add(flow, "", BYTES_PER_MILLI, () -> false);
            if (now < 100 || now % apartMillis == 0) {
                int due = asks;
                asks = 0;
                for (int answered = 0; answered < due; answered += together ? due : 1) {
                    queue.onReceipt(new Receipt(together ? due : 1, 0, false), millis(now));
                    queue.pump(millis(now));
                }
            }
            queue.pump(millis(now));
        }

        assertThat(flow.backlog()).isZero();
    }

    @Test
    void singlePausesOfAPeerMakeNoRepairGiveWay() {
        var node = new FullLinks(0);
        var queue = new SendQueue<>(this, node, "b");

        for (int now = 1; now <= 3000; now++) {
            flow.onQueued(BYTES_PER_MILLI);
            queue.add(flow, "", BYTES_PER_MILLI, () -> false);
            if (now % 200 < 150) {
                queue.onReceipt(new Receipt(asks, 0, false), millis(now));
                asks = 0;
            }
            queue.pump(millis(now));
            assertThat(node.isPressed(millis(now))).isFalse();
        }
    }

    @Test
    void aCalmLinkAsksForFewReceiptsAndWhatItHasPutOffHoldsNothingBack() {
        var queue = new SendQueue<>(this, new FullLinks(0), "b");
        int asked = 0;
        for (int now = 1; now <= 1007; now++) {
            flow.onQueued(BYTES_PER_MILLI);
            queue.add(flow, "", BYTES_PER_MILLI, () -> false);
            queue.pump(millis(now));
            queue.onReceipt(new Receipt(asks, 0, false), millis(now));
            asked += asks;
            asks = 0;
            assertThat(flow.backlog()).isZero();
        }
        assertThat(asked).isBetween(40, 120);

        // By now the window has shrunk to its least.
        flow.onQueued(BYTES_PER_MILLI);
        queue.add(flow, "", BYTES_PER_MILLI, () -> false);
        queue.pump(millis(5000));
        assertThat(flow.backlog()).isZero();
        assertThat(asks).isOne();
    }

    @Override
    public void ask(boolean late) {
        asks++;
    }

    @Override
    public void carry(Flow flow, String message, int offset, int bytes) {}

    @Override
    public void wakeAfter(long nanos) {}

    @Override
    public void discard(String message) {}
}
