package io.starling.cluster.cuts;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.port.Unready;
import io.starling.cluster.port.Unready.Cause;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.View;
import org.junit.jupiter.api.Test;

class LeaseTest {
    private long now = millis(100);
    private final Lease lease = new Lease(() -> now);

    @Test
    void aSpellKeepsItsStartWhileItsCauseChanges() {
        check(Cause.JOINING, 100);
        now = millis(200);
        lease.onView(View.newBuilder().setOutage("Loading").build());
        check(Cause.OUTAGE, 100);
        lease.onView(View.getDefaultInstance());
        check(Cause.NO_MAJORITY, 100);
        cut("");
        assertThat(lease.unready(now)).isEmpty();

        now = millis(5_000);
        check(Cause.NO_MAJORITY, 1_050);
        cut("Cut off");
        check(Cause.CUT_OFF, 1_050);
    }

    @Test
    void aDrainingNodeIsUnreadyButServesAndAnElectionEndsNoneOfItsCalls() {
        serve();
        now = millis(200);
        lease.onView(View.newBuilder().setDraining(true).build());
        for (; now < millis(5_000); now += millis(100)) {
            cut("");
            assertThat(lease.lastingRefusal(now)).isEmpty();
        }
        check(Cause.DRAINING, 200);
        assertThat(lease.refusal(now)).isEmpty();

        now += millis(800);

        assertThat(lease.refusal(now)).isPresent();
        assertThat(lease.lastingRefusal(now)).isEmpty();
    }

    @Test
    void theNodesOwnPauseDoesNotMakeARefusalLasting() {
        serve();

        for (now = millis(10_000); now < millis(12_000); now += millis(100)) {
            assertThat(lease.lastingRefusal(now)).isEmpty();
        }

        assertThat(lease.lastingRefusal(now)).isPresent();
    }

    private void serve() {
        lease.onView(View.getDefaultInstance());
        cut("");
    }

    private void cut(String cutOff) {
        lease.onCut(Cut.newBuilder()
                .setFloor(1)
                .setAskedNanos(now)
                .setCutOff(cutOff)
                .build());
    }

    private void check(Cause cause, int sinceMs) {
        assertThat(lease.unready(now).orElseThrow())
                .extracting(Unready::cause, Unready::sinceNanos)
                .containsExactly(cause, millis(sinceMs));
    }
}
