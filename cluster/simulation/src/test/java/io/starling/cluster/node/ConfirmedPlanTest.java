package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.ShardFate;
import io.starling.cluster.env.Address;
import io.starling.cluster.ledger.files.CatalogFile;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two of five nodes survive, and "e" has missed changes of fences. It has some shards' only copies. */
class ConfirmedPlanTest {
    private final Disaster cluster = new Disaster(2, 5);
    private final World world = cluster.world;
    private final SimDisk ledgerOfE = world.node("e").disk(Address.LEDGER);
    private RecoverReply plan = RecoverReply.getDefaultInstance();

    @BeforeEach
    void loseMostNodes() {
        cluster.putFence("a", "depot", 10);
        cluster.move("a", 10);
        world.node("e").crash();
        cluster.putFence("a", "missed", 10);
        for (String fence : List.of("depot", "missed")) {
            cluster.change(
                    "a",
                    FenceOp.newBuilder()
                            .setDelete(FenceDelete.newBuilder().setName(fence).setVersion(2)));
        }
        for (int round = 0; round < 500; round++) {
            cluster.report("a", 10);
            world.runFor(millis(20));
        }
        cluster.leaveOnly("d");
        cluster.start("e");
        plan = cluster.look("d");
    }

    @Test
    void aCrashRightAfterTakingAPeersCatalogLosesNothing() {
        long peersStep =
                new CatalogFile(world.node("d").disk(Address.LEDGER)).read().step();
        restartOnce(() -> new CatalogFile(ledgerOfE).read().step() == peersStep);

        RecoverReply done = cluster.confirm("d", plan.getPlan());

        assertThat(idsOf(done)).isEqualTo(idsOf(plan));
        assertThat(done.getShardsList())
                .zipSatisfy(
                        plan.getShardsList(),
                        (fate, planned) ->
                                assertThat(fate.getSnapshot()).isGreaterThanOrEqualTo(planned.getSnapshot()));
    }

    @Test
    void aPlanIsNotCarriedOutOnceASurvivorHasLess() {
        world.node("e").crash();
        ledgerOfE.list().forEach(ledgerOfE::delete);
        cluster.start("e");

        assertThat(cluster.confirm("d", plan.getPlan()).getRefusal()).contains("less than the plan");

        assertThat(idsOf(cluster.recover("d"))).isLessThan(idsOf(plan));
    }

    @Test
    void oneShardsGainHidesNoOthersLoss() {
        int[] onlyOnE = IntStream.range(0, plan.getShardsCount())
                .filter(shard -> plan.getShards(shard).getNodesList().equals(List.of("e")))
                .toArray();
        Map<Integer, Integer> gains = Map.of(onlyOnE[0], -1_000, onlyOnE[1], 1_000);
        world.network().tap((from, to, message) -> {
            if (!from.node().equals("e") || !message.getRescue().hasLedger()) {
                return message;
            }
            var changed = message.toBuilder();
            changed.getRescueBuilder()
                    .getLedgerBuilder()
                    .getCopiesBuilderList()
                    .forEach(copy -> copy.setSnapshot(copy.getSnapshot() + gains.getOrDefault(copy.getShard(), 0)));
            return changed.build();
        });

        assertThat(cluster.confirm("d", plan.getPlan()).getRefusal()).contains("less than the plan");
    }

    @Test
    void aCatalogThatIsLostAtTheLastMomentTakesNoCopyWithIt() {
        world.network().tap((from, to, message) -> {
            if (to.node().equals("e") && message.getRescue().hasSuccession()) {
                ledgerOfE.delete("catalog");
            }
            return message;
        });
        cluster.confirm("d", plan.getPlan());
        world.runFor(millis(10_000));
        world.network().tap((from, to, message) -> message);

        cluster.recover("d");

        assertThat(cluster.seqs("d")).hasSize((int) idsOf(plan));
    }

    private void restartOnce(BooleanSupplier due) {
        if (due.getAsBoolean()) {
            world.node("e").crash();
            cluster.start("e");
        } else {
            world.after(millis(1), () -> restartOnce(due));
        }
    }

    private static long idsOf(RecoverReply reply) {
        return reply.getShardsList().stream().mapToLong(ShardFate::getIds).sum();
    }
}
