package io.starling.cli.ingest;

import io.starling.model.BadInput;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Checks that one usual partitioner puts all of a topic's keys where they lie. Kafka does not tell whether a topic grew
 * before a group began, but a record that was sent for fewer partitions does. One thread uses it.
 */
final class KeyPlaces {
    private final Map<TopicPartition, Long> firstEnds;
    private final Set<Partitioner> fitting = EnumSet.allOf(Partitioner.class);

    /** @param firstEnds for every partition of the topic, where the check at a process's start ends */
    KeyPlaces(Map<TopicPartition, Long> firstEnds) {
        this.firstEnds = firstEnds;
    }

    Map<TopicPartition, Long> firstEnds() {
        return firstEnds;
    }

    /** Whether one of them explains this record and all that came here before it. One without a key must lie where its id would. */
    boolean explain(ConsumerRecord<byte[], byte[]> record) {
        byte[] key = record.key() == null ? idOf(record) : record.key();
        fitting.removeIf(each ->
                key != null && each.partitionOf(key, firstEnds.size()) != record.partition() && idOf(record) != null);
        return !fitting.isEmpty();
    }

    /** Null for a bad record, which overtakes nothing, wherever it lies. */
    private static byte @Nullable [] idOf(ConsumerRecord<byte[], byte[]> record) {
        try {
            return PolledBatch.toWrite(record).getIdBytes().toByteArray();
        } catch (BadInput setAside) {
            return null;
        }
    }
}
