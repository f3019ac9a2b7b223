package io.starling.cluster.tickets;

import static io.starling.cluster.tickets.Senders.mark;
import static io.starling.cluster.tickets.Senders.report;
import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.node.WholeNodes;
import org.junit.jupiter.api.Test;

/** A sender stamps each attempt with the time that it last heard from any gateway. */
class StampsTest {
    private final Senders senders = new Senders(3);

    @Test
    void aLateCopyOfARenewalIsRefusedAndMakesNothingStale() {
        assertThat(outcome(stamped(report("car", 1), 1000))).isEqualTo(Outcome.APPLIED);
        Write claim = mark(Mark.newBuilder().addAdd("busy").setHolder("ride").setKey("claim"));
        Write renewal = mark(Mark.newBuilder().setHolder("ride").setRenew(true));
        assertThat(outcome(stamped(claim.toBuilder().setTtlSeconds(30).build(), 1000)))
                .isEqualTo(Outcome.APPLIED);
        WriteRequest.Builder attempt =
                stamped(renewal.toBuilder().setTtlSeconds(30).build(), 1000);
        assertThat(outcome(attempt)).isEqualTo(Outcome.APPLIED);
        senders.run(1100);
        assertThat(outcome(attempt)).isEqualTo(Outcome.REFUSED);
        assertThat(senders.run(1000)).containsOnly(false);
    }

    @Test
    void aReportThatIsRefusedAsLateMakesResultsStaleAtOnceUntilARetryWithTheReplysTime() {
        WriteRequest.Builder attempt = stamped(report("car", 1), 1000);
        senders.run(3000);
        WriteReply refusal = senders.call(senders.victim, attempt);
        assertThat(refusal.getOutcomes(0)).isEqualTo(Outcome.REFUSED);
        assertThat(senders.run(60)).endsWith(true);
        assertThat(outcome(attempt.setSent(refusal.getTime()).setDeadline(refusal.getTime() + 1000)))
                .isEqualTo(Outcome.APPLIED);
        assertThat(senders.run(300)).endsWith(false);
    }

    @Test
    void aWayThatIsAlwaysSlowLetsWritesInAndKeepsResultsStaleWhileItIsUsed() {
        for (int seq = 0; seq < 4; seq++) {
            WriteRequest.Builder attempt = stamped(report("car", seq), 4000);
            assertThat(senders.run(2000).subList(2, 100)).containsOnly(seq > 0);
            assertThat(outcome(attempt)).isEqualTo(Outcome.APPLIED);
        }
        assertThat(senders.run(3000)).endsWith(false);
    }

    /** As when a link is back after a short cut, and TCP delivers what its sender has taken elsewhere meanwhile. */
    @Test
    void lateCopiesOfWritesThatHaveAppliedElsewhereMakeNothingStale() {
        Write claim = mark(Mark.newBuilder().addAdd("busy").setKey("claim"));
        WriteRequest.Builder attempt =
                stamped(report("car", 1), 5000).addWrites(report("van", 1)).addWrites(claim);
        senders.apply(report("car", 1), report("van", 2), claim);
        senders.run(1500);
        assertThat(senders.call(senders.victim, attempt).getOutcomesList())
                .containsExactly(Outcome.DUPLICATE, Outcome.SUPERSEDED, Outcome.APPLIED);
        assertThat(senders.run(1000)).containsOnly(false);

        senders.call(senders.victim, attempt.addWrites(report("bus", 1)));
        assertThat(senders.run(100)).endsWith(true);
    }

    @Test
    void aWayThatIsQuickEnoughMakesNothingStaleWithinItsDeadline() {
        WriteRequest.Builder attempt = stamped(report("car", 1), 450);
        senders.run(300);
        assertThat(outcome(attempt)).isEqualTo(Outcome.APPLIED);
        assertThat(senders.run(1000)).containsOnly(false);
    }

    @Test
    void aShortDeadlineCountsToo() {
        WriteRequest.Builder attempt = stamped(report("car", 1), 1);
        senders.run(300);
        assertThat(outcome(attempt)).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void aStampFromAnyOtherClockIsIgnored() {
        long now = stamped(report("car", 0), 0).getSent();
        long snapshot = senders.call(senders.victim, request(report("bus", 1))).getSnapshots(0);
        var strangers = new Senders(new WholeNodes(77), 4);
        assertThat(strangers.nodes.ports("n0").admin().cluster())
                .isNotEqualTo(senders.nodes.ports("n0").admin().cluster());
        long foreign = strangers.call(strangers.victim, request().setSent(0)).getTime();
        int seq = 0;
        for (long sent :
                new long[] {1, -1, Long.MIN_VALUE, snapshot, snapshot / 1000, now + 3_600_000, foreign - 5000}) {
            var attempt = request(report("car", ++seq)).setSent(sent).setDeadline(sent + 1000);
            assertThat(outcome(attempt)).isEqualTo(Outcome.APPLIED);
            assertThat(senders.run(600)).containsOnly(false);
        }
    }

    private WriteRequest.Builder stamped(Write write, int patienceMs) {
        long now = senders.call(senders.bystander, request().setSent(0)).getTime();
        return request(write).setSent(now).setDeadline(now + patienceMs);
    }

    private Outcome outcome(WriteRequest.Builder request) {
        return senders.call(senders.victim, request).getOutcomes(0);
    }
}
