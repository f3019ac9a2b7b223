package io.starling.cluster.ledger;

import static io.starling.cluster.ledger.LedgerCluster.LEDGERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.GetReply;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LateWriteTest {
    @Test
    @ExpectedToFail(
            value = "limit-5: a write may apply after its sender was told `unknown`",
            withExceptions = AssertionError.class)
    void aWriteThatEndedUnknownDoesNotApplyLater() {
        var cluster = new LedgerCluster(3);
        cluster.loaded = false;
        cluster.run(2000);
        LEDGERS.forEach(name -> cluster.world.node(name).pause());
        var car = Write.newBuilder().setId("car").setSeq(1).setLon(1).setLat(2).build();
        if (cluster.write(car).getOutcomes(0) != Outcome.UNKNOWN) {
            throw new IllegalStateException("The write was not sent on.");
        }

        LEDGERS.forEach(name -> cluster.world.node(name).resume());
        cluster.run(10_000);

        assertThat(cluster.<GetReply>call(reply -> cluster.router.get("car", reply))
                        .hasObject())
                .isFalse();
    }
}
