package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class BatchesTest {
    private static final short EPOCH = 0;
    private static final long PRODUCER = 7;
    private static final SimpleRecord REPORT = new SimpleRecord(new byte[1]);

    @Test
    void onlyMarkersAndAbortedRecordsAreHiddenFromAConsumer() {
        ByteBuffer log = ByteBuffer.allocate(1000)
                .put(MemoryRecords.withRecords(0, Compression.NONE, REPORT).buffer())
                .put(transactional(1))
                .put(marker(2, ControlRecordType.ABORT))
                .put(transactional(3))
                .put(marker(4, ControlRecordType.COMMIT));
        var aborted = new FetchResponseData.AbortedTransaction()
                .setProducerId(PRODUCER)
                .setFirstOffset(1);

        assertThat(Batches.toBatches(new FetchResponseData.PartitionData()
                        .setRecords(MemoryRecords.readableRecords(log.flip()))
                        .setAbortedTransactions(List.of(aborted))))
                .extracting(Batches.Batch::hidden)
                .containsExactly(false, true, true, false, true);
    }

    private static ByteBuffer transactional(long offset) {
        return MemoryRecords.withTransactionalRecords(offset, Compression.NONE, PRODUCER, EPOCH, 0, 0, REPORT)
                .buffer();
    }

    private static ByteBuffer marker(long offset, ControlRecordType type) {
        return MemoryRecords.withEndTransactionMarker(offset, 0, 0, PRODUCER, EPOCH, new EndTransactionMarker(type, 0))
                .buffer();
    }
}
