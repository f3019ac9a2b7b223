package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Shards;
import io.starling.cluster.feed.FeedPublisher;
import io.starling.cluster.ledger.rows.RowWriter;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Appends;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.LogEntries;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.ShardAppend;
import io.starling.cluster.wire.ShardCut;
import io.starling.cluster.wire.View;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Work costs a simulated node no time, so this test gives a ledger its turns by hand, fewer than it needs. */
class SaturatedLedgerTest {
    private static final int LAST = Shards.COUNT - 1;

    @Test
    void aBusyShardDoesNotStarveTheOthers() {
        new World(1).node("backup").boot().spawn(Address.LEDGER, env -> {
            saturate(env);
            return (from, message) -> {};
        });
    }

    private static void saturate(Env env) {
        var recovery = new Recovery(env.disk(), 1, env.nanos());
        recovery.run();
        var ledger = new OpenLedger(env, env.newLane("checkpoints"), recovery, new FeedPublisher(env));
        Shard placement = Shard.newBuilder()
                .setEpoch(1)
                .setPrimary(Peer.newBuilder().setNode("primary"))
                .addReplicas("primary")
                .addReplicas("backup")
                .build();
        ledger.onView(View.newBuilder()
                .setVersion(1)
                .addAllShards(Collections.nCopies(Shards.COUNT, placement))
                .build());

        append(ledger, LAST, 0, rows(1));
        ByteString moreThanATurn = rows(20_000);
        int turns = 4;
        for (int length = 1; length <= turns; length++) {
            append(ledger, 0, length - 1, moreThanATurn);
            var cut = Cut.newBuilder()
                    .setSnapshot(length)
                    .addAllShards(Collections.nCopies(Shards.COUNT, ShardCut.getDefaultInstance()));
            ledger.onCut(
                    cut.setShards(0, steps(length)).setShards(LAST, steps(1)).build());
            ledger.work();
        }
        assertThat(recovery.copies.get(0).applied()).isBetween(1L, (long) turns);
        assertThat(recovery.copies.get(LAST).applied()).isOne();
    }

    /** One entry at each snapshot from 1 on. */
    private static ShardCut steps(int length) {
        var cut = ShardCut.newBuilder().setLength(length);
        for (int step = 1; step <= length; step++) {
            cut.addStepLengths(step).addStepSnapshots(step);
        }
        return cut.build();
    }

    private static void append(OpenLedger ledger, int shard, long after, ByteString rows) {
        var entries = LogEntries.newBuilder()
                .setShard(shard)
                .setEpoch(1)
                .setAfter(after)
                .addEntries(rows);
        var appends = Appends.newBuilder().addShards(ShardAppend.newBuilder().setEntries(entries));
        ledger.onMessage(
                new Address("primary", Address.LEDGER),
                LedgerMessage.newBuilder().setAppends(appends).build());
    }

    private static ByteString rows(int count) {
        var rows = new RowWriter(count);
        for (int seq = 0; seq < count; seq++) {
            rows.add(Write.newBuilder()
                    .setId("car")
                    .setSeq(seq)
                    .setLon(1)
                    .setLat(2)
                    .build());
        }
        return ByteString.copyFrom(rows.bytes(), 0, rows.size());
    }
}
