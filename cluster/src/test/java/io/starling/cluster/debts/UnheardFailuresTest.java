package io.starling.cluster.debts;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.debts.Senders.mark;
import static io.starling.cluster.debts.Senders.report;
import static io.starling.cluster.debts.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Results must be stale while they lack a failed live write, whatever its kind and wherever it failed. */
class UnheardFailuresTest {
    @Test
    @ExpectedToFail(
            value = "late-3: a node that starts behind a broken link to the leader refuses writes unnoticed",
            withExceptions = AssertionError.class)
    void aRefusalCountsAtANodeThatStartsBehindABrokenLink() {
        var senders = new Senders(5);
        senders.world.node(senders.victim).crash();
        senders.world.network().cut(senders.victim, senders.leader);
        senders.world.network().cut(senders.leader, senders.victim);
        senders.run(1000);
        senders.nodes.start(senders.victim, senders.all.subList(0, 3));
        senders.run(500);

        checkState(senders.call(senders.victim, request(report("car", 1))).getOutcomes(0) == Outcome.REFUSED);
        senders.run(500);

        assertThat(senders.run(500)).as("whether results are stale").containsOnly(true);
    }

    @Test
    @ExpectedToFail(
            value = "late-5: a failed renewal counts as applied, so a claimed driver is offered as free",
            withExceptions = AssertionError.class)
    void resultsAreStaleOnceAClaimHasRunOutForAFailedRenewal() {
        var senders = new Senders(3);
        Write claim = forThreeSeconds(Mark.newBuilder().addAdd("claimed").setKey("claim"));
        Write renewal = forThreeSeconds(Mark.newBuilder().setRenew(true));
        checkState(senders.call(senders.victim, request(report("car", 1), claim, renewal)).getOutcomesList().stream()
                .allMatch(Outcome.APPLIED::equals));
        senders.run(1000);

        senders.run(2500, () -> senders.refuse(renewal));

        assertThat(senders.run(500)).as("whether results are stale").containsOnly(true);
    }

    private static Write forThreeSeconds(Mark.Builder mark) {
        return mark(mark.setHolder("ride")).toBuilder().setTtlSeconds(3).build();
    }
}
