package io.starling.cli.ingest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Records in the order in which they must apply, and for each of their partitions the offset after them. */
record Polled(List<ConsumerRecord<byte[], byte[]>> records, Map<TopicPartition, OffsetAndMetadata> nextOffsets) {
    /** About what a record's objects take beside its value. */
    private static final int RECORD_OVERHEAD_BYTES = 200;

    Polled() {
        this(new ArrayList<>(), new HashMap<>());
    }

    static long bytesOf(ConsumerRecord<byte[], byte[]> record) {
        return PollBudget.bytesOf(record.headers())
                + RECORD_OVERHEAD_BYTES
                + record.serializedKeySize()
                + record.serializedValueSize();
    }
}
