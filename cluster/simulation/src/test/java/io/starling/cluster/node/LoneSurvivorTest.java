package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.state.Configuration;
import org.junit.jupiter.api.Test;

/** A recovery that leaves one node must come to an end. */
class LoneSurvivorTest {
    @Test
    void oneWhoseCopiesAreUnconfirmedClonesSettles() {
        var cluster = new Disaster(1, 3);
        cluster.move("a", 10);
        cluster.world.runFor(millis(10_000));
        cluster.world.network().tap((from, to, message) -> message.getLedger().hasDigest() ? null : message);
        cluster.world.node("a").wipe();
        cluster.start("a");
        cluster.world.runFor(millis(10_000));

        cluster.leaveOnly("a");
        cluster.recover("a");

        assertThat(cluster.seqs("a")).hasSize(Disaster.CARS);
    }

    @Test
    void itAnswersButTakesNoWriteUntilASecondNodeHasItsCopy() {
        var cluster = new Disaster(1, 3);
        cluster.move("a", 10);
        cluster.world.runFor(millis(1_000));
        cluster.leaveOnly("a");
        cluster.recover("a");

        assertThat(cluster.seqs("a")).hasSize(Disaster.CARS);
        assertThat(cluster.nodes.place("a", 1)).isEqualTo(Outcome.REFUSED);
        assertThat(cluster.nodes.status("a").orElseThrow().getProblemsList()).contains(Configuration.LACKS_SECOND_DISK);

        cluster.world.node("b").wipe();
        cluster.start("b");
        cluster.world.runFor(millis(15_000));

        assertThat(cluster.nodes.place("a", 2)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void itCanBeBackedUpWithAClaimThatItKeepsProlonging() {
        var cluster = new Disaster(1, 3);
        cluster.move("a", 10);
        Write claim = Write.newBuilder()
                .setOp(Write.Op.MARK)
                .setId("car-0")
                .setTtlSeconds(5)
                .setMark(Mark.newBuilder().addAdd("claimed").setHolder("ride").setKey("k"))
                .build();
        assertThat(cluster.nodes.write("a", claim)).isEqualTo(Outcome.APPLIED);
        cluster.world.runFor(millis(1_000));
        cluster.leaveOnly("a");
        cluster.recover("a");
        cluster.world.runFor(millis(10_000));

        StoredObject car = cluster.backupOf("a", "car-0").getStored();

        assertThat(car.getMarksList()).containsExactly("claimed");
        assertThat(car.getMarkExpiresOrThrow("claimed") - car.getExported()).isBetween(1L, 5_000_000L);
    }

    @Test
    void aNodeThatEnteredAnAbandonedAttemptExitsOnceItReachesTheSurvivor() {
        var cluster = new Disaster(1, 5);
        cluster.move("a", 10);
        cluster.leaveOnly("a", "b");
        cluster.world
                .network()
                .tap((from, to, message) ->
                        to.node().equals("b") && message.getRescue().hasSuccession() ? null : message);
        cluster.confirm("a", cluster.look("a").getPlan());
        cluster.world.node("a").crash();
        cluster.world.runFor(millis(1_000));
        cluster.world.network().tap((from, to, message) -> message);
        RecoverReply second = cluster.recover("b");

        cluster.start("a");
        cluster.world.runFor(millis(10_000));

        assertThat(cluster.world.node("a").up()).isFalse();
        assertThat(cluster.awaitWhole("b", 1).getClusterId()).isEqualTo(second.getClusterId());
    }
}
