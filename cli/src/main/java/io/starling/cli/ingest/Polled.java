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

    /** Leaves only the rest here. */
    Polled takeFirst(long most) {
        var first = records.subList(0, (int) Math.min(most, records.size()));
        var taken = new Polled(new ArrayList<>(first), new HashMap<>());
        first.clear();
        if (records.isEmpty()) {
            taken.nextOffsets.putAll(nextOffsets);
            nextOffsets.clear();
        } else {
            taken.records.forEach(record -> taken.nextOffsets.put(partitionOf(record), after(record)));
        }
        return taken;
    }

    private static OffsetAndMetadata after(ConsumerRecord<?, ?> record) {
        return new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), "");
    }

    private static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
        return new TopicPartition(record.topic(), record.partition());
    }

    static long bytesOf(ConsumerRecord<byte[], byte[]> record) {
        return PollBudget.bytesOf(record.headers())
                + RECORD_OVERHEAD_BYTES
                + record.serializedKeySize()
                + record.serializedValueSize();
    }
}
