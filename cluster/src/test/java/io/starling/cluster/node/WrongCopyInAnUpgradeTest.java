package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.DeletionCheck;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The copy of shard 0 on "c" is outvoted by two keepers that, like release 0.6.0, send no receipts. */
class WrongCopyInAnUpgradeTest {
    private final Disaster cluster = new Disaster(1, 3, Level.FIVE);
    private final World world = cluster.world;
    private boolean losesAnswers = true;
    private boolean differs = true;

    @BeforeEach
    void outvote() {
        world.beforeRemoval = new DeletionCheck(world, () -> cluster.names)::beforeRemoval;
        cluster.putFence("a", "depot", 10);
        cluster.move("a", 10);
        world.runFor(millis(6_000));
        cluster.move("a", 11);
        world.network().tap((from, to, message) -> {
            var ledger = message.getLedger();
            if (differs
                    && to.node().equals("c")
                    && ledger.hasDigest()
                    && ledger.getDigest().getShard() == 0) {
                var changed = message.toBuilder();
                changed.getLedgerBuilder().getDigestBuilder().setDigest(1);
                return changed.build();
            }
            return ledger.hasHandoverAsk()
                            || (losesAnswers && ledger.getFences().hasEventsResult())
                    ? null
                    : message;
        });
        world.runFor(millis(30_000));
        differs = false;
    }

    @Test
    void itsEventsStayUntilAKeeperHasShownThem() {
        assertThat(copies()).isEqualTo(2);
        assertThat(world.node("c").disk(Address.LEDGER).list()).anyMatch(name -> name.startsWith("events-00"));
    }

    @Test
    void thenItIsReplaced() {
        losesAnswers = false;
        world.runFor(millis(10_000));

        assertThat(copies()).isEqualTo(3);
        for (String node : List.of("a", "b")) {
            world.node(node).wipe();
            cluster.start(node);
            world.runFor(millis(15_000));
        }
        assertThat(cluster.events("c")).isEqualTo(Map.of("ENTER depot", Disaster.CARS, "LEAVE depot", Disaster.CARS));
    }

    private int copies() {
        return cluster.nodes.status("a").orElseThrow().getShards(0).getCopies();
    }
}
