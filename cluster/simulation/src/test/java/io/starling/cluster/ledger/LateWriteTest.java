package io.starling.cluster.ledger;

import static io.starling.cluster.ledger.LedgerCluster.LEDGERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.GetReply;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateWriteTest {
    /** The gateway is lost once it has replied, so no leader hears that it has given the write up. */
    @ParameterizedTest
    @CsvSource({"0, true", "15000, false"})
    void anUnknownWriteAppliesByTheSnapshotInItsReplyOrNever(int furtherPauseMs, boolean applies) {
        var cluster = new LedgerCluster(3);
        cluster.loaded = false;
        cluster.run(2000);
        LEDGERS.forEach(name -> cluster.world.node(name).pause());
        WriteReply reply = cluster.write(
                Write.newBuilder().setId("car").setSeq(1).setLon(1).setLat(2).build());
        assertThat(reply.getOutcomes(0)).isEqualTo(Outcome.UNKNOWN);
        cluster.world.node("gateway").pause();
        cluster.world.network().isolate(List.of("gateway"));
        cluster.run(furtherPauseMs);
        LEDGERS.forEach(name -> cluster.world.node(name).resume());
        cluster.run(3000);
        cluster.world.network().heal();
        cluster.world.node("gateway").resume();
        cluster.run(10_000);
        GetReply car = cluster.call(then -> cluster.router.get("car", then));
        assertThat(car.getObject().getReported()).isLessThanOrEqualTo(reply.getUntil());
        assertThat(car.hasObject()).isEqualTo(applies);
    }
}
