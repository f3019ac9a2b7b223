package io.starling.cluster.ledger;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.BatchesWanted;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriteBatches;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One ledger node, which gets batches that no step commits. Its backlog may take 16 of them. */
class BacklogRoomTest {
    private static final int BATCH_BYTES = 64 << 10;
    private static final int OFFERED = 24;

    private final World world = new World(1);
    private final List<WriteBatch> served = new ArrayList<>();
    private final NodeRoom room;

    BacklogRoomTest() {
        world.node("a").boot().spawn(Address.LEDGER, env -> new Ledger(env, 8 * 16 * BATCH_BYTES));
        world.node("b")
                .boot()
                .spawn(
                        Address.LEDGER,
                        env -> (from, message) ->
                                served.addAll(message.getLedger().getBatches().getBatchesList()));
        world.runFor(millis(1_000));
        room = world.node("a").room();
    }

    @Test
    void withRoomItTakesAnEighthOfTheHeap() {
        assertThat(taken()).isBetween(16, 17);
    }

    @Test
    void itStopsOnceTheBacklogHasMadeTheNodeShort() {
        room.onMeasured(room.limitBytes() - 7 * BATCH_BYTES);
        assertThat(taken()).isBetween(7, 8);
    }

    @Test
    void howeverShortTheNodeIsItTakesSome() {
        room.onMeasured(2 * room.limitBytes());
        assertThat(taken()).isBetween(4, 5);
    }

    private int taken() {
        for (int number = 1; number <= OFFERED; number++) {
            var batch = WriteBatch.newBuilder()
                    .setWriter(1)
                    .setOpened(1)
                    .setNumber(number)
                    .setShards(Masks.of(0))
                    .addEntries(ByteString.copyFrom(new byte[BATCH_BYTES]));
            send(LedgerMessage.newBuilder().setBatches(WriteBatches.newBuilder().addBatches(batch)));
            var wanted = BatchesWanted.newBuilder();
            wanted.addBatchesBuilder().setWriter(1).setNumber(number).setShards(Masks.of(0));
            send(LedgerMessage.newBuilder().setWanted(wanted));
        }
        return served.size();
    }

    private void send(LedgerMessage.Builder message) {
        Env env = world.node("b").env(Address.LEDGER);
        env.execute(() -> Mail.toLedger(env, "a", message));
        world.runFor(millis(100));
    }
}
