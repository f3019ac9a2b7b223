package io.starling.cluster.node;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.REFUSED;
import static io.starling.cluster.sim.World.millis;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Forget;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Write;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.ShardExceptions;
import io.starling.cluster.wire.WriteBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nobody can find two ids with one print, so the check of a batch is forged as if they had. */
class CollidingIdsTest {
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final String CAR = "the-car";
    private static final int SHARD = IdBytes.shard(CAR.getBytes(ISO_8859_1));
    private static final String VAN = IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "van-" + number)
            .filter(id -> IdBytes.shard(id.getBytes(ISO_8859_1)) == SHARD)
            .findFirst()
            .orElseThrow();

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;

    @BeforeEach
    void giveTheSlotToAnother() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(5000));
        assertThat(nodes.write("a", report(CAR, 1).setTtlSeconds(1).build())).isEqualTo(APPLIED);
        world.runFor(millis(65_000));
        hideForgetting();
        var forget = Write.newBuilder()
                .setOp(Write.Op.FORGET)
                .setForget(Forget.newBuilder().setShard(SHARD).setGoneSeconds(60));
        assertThat(nodes.write("b", forget.build())).isEqualTo(APPLIED);
        assertThat(nodes.write("a", report(VAN, 1).build())).isEqualTo(APPLIED);
        forgeChecks();
    }

    @Test
    void aStaleHandleMovesNobodyEvenIfItsCheckPasses() {
        assertThat(nodes.write("a", report(CAR, 2).build())).isEqualTo(REFUSED);

        GetReply van = nodes.<GetReply>ask(reply -> nodes.ports("c").writes().get(VAN, reply))
                .orElseThrow();
        assertThat(van.getObject().getSeq()).isEqualTo(1);
    }

    private void hideForgetting() {
        world.network().tap((from, to, message) -> {
            var hidden = message.toBuilder();
            if (message.getLedger().hasOutcomes()) {
                hidden.getLedgerBuilder()
                        .getOutcomesBuilder()
                        .getOutcomesBuilderList()
                        .forEach(outcome -> outcome.getExceptionsBuilderList()
                                .forEach(ShardExceptions.Builder::clearForgottenThrough));
            }
            return hidden.build();
        });
    }

    private void forgeChecks() {
        world.network().tap((from, to, message) -> {
            var forged = message.toBuilder();
            if (message.getLedger().hasBatches()) {
                forged.getLedgerBuilder()
                        .getBatchesBuilder()
                        .getBatchesBuilderList()
                        .forEach(CollidingIdsTest::checkForVan);
            }
            return forged.build();
        });
    }

    private static void checkForVan(WriteBatch.Builder batch) {
        long print = new BatchLegend(batch.getLegend()).prints().longOf(VAN.getBytes(ISO_8859_1), 0, VAN.length());
        ByteBuffer entry =
                ByteBuffer.wrap(batch.getEntries(SHARD).toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
        batch.setEntries(
                SHARD, ByteString.copyFrom(entry.putLong(entry.limit() - Long.BYTES, Handles.extend(0, print))));
    }

    private static Write.Builder report(String id, long seq) {
        return Write.newBuilder().setId(id).setSeq(seq).setLon(13).setLat(52);
    }
}
