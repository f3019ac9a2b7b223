package io.starling.cli.ingest;

import io.starling.model.BadInput;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Checks that one usual partitioner puts all of a topic's keys where they lie. Kafka does not tell whether a topic grew
 * before a group began, but a record that was sent for fewer partitions does. One thread uses it.
 */
final class KeyPlaces {
    private final int width;
    private final Set<Partitioner> fitting = EnumSet.allOf(Partitioner.class);

    KeyPlaces(int width) {
        this.width = width;
    }

    /** Whether one of them explains this record and all that came here before it. */
    boolean explain(ConsumerRecord<byte[], byte[]> record) {
        byte[] key = record.key();
        fitting.removeIf(each -> key != null && each.partitionOf(key, width) != record.partition() && isWrite(record));
        return !fitting.isEmpty();
    }

    /** A bad record overtakes nothing, wherever it lies. */
    private static boolean isWrite(ConsumerRecord<byte[], byte[]> record) {
        try {
            PolledBatch.toWrite(record);
            return true;
        } catch (BadInput setAside) {
            return false;
        }
    }
}
