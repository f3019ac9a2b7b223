package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.files.SegmentWriter;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.LogRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaterFormatTest {
    @Test
    void noCopyAppliesABatchOfAFormatThatItDoesNotKnow() {
        var cluster = new LedgerCluster(1);
        cluster.loaded = false;
        cluster.tap = (from, to, message) -> {
            if (!message.getLedger().hasBatches()) {
                return message;
            }
            var later = message.toBuilder();
            later.getLedgerBuilder()
                    .getBatchesBuilder()
                    .getBatchesBuilderList()
                    .forEach(batch -> batch.setFormat(Level.ofThisRelease() + 1));
            return later.build();
        };

        Write report =
                Write.newBuilder().setId("car").setSeq(1).setLon(1).setLat(2).build();

        assertThat(cluster.write(report).getOutcomesList()).containsExactly(Outcome.UNKNOWN);
    }

    @Test
    void aNodeStopsAtSuchABatchInItsOwnLog() {
        SimDisk disk = new World(1).node("a").disk(Address.LEDGER);
        var record = LogRecord.newBuilder().setFormat(DiskFormat.CURRENT).setSegment(1);
        record.addFactsBuilder().setFounded(1);
        record.addFactsBuilder()
                .getBatchBuilder()
                .setGateway("newer")
                .setWriter(1)
                .setOpened(1)
                .setNumber(1)
                .setFormat(Level.ofThisRelease() + 1)
                .setShards(1)
                .addEntries(ByteString.EMPTY);
        new SegmentWriter(disk).write(List.of(record.build()), null, new long[1]);

        assertThatThrownBy(() -> new LedgerRecovery(disk, 1).run(Retention.DEFAULT))
                .hasMessageContaining("from newer has format " + (Level.ofThisRelease() + 1));
    }
}
