package io.starling.cli.ingest;

import io.starling.api.v1.Write;
import io.starling.model.BadInput;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Gives out the waiting records of each id by their epochs and sequence numbers, whichever partitions of a topic have them. */
final class IdOrder {
    static final class Entry {
        private final ConsumerRecord<byte[], byte[]> record;
        private final String id;
        private final long epoch;
        private final long seq;
        private boolean givenOut;

        private Entry(ConsumerRecord<byte[], byte[]> record, Write write) {
            this.record = record;
            id = write.getId();
            epoch = write.getEpoch();
            seq = write.getSeq();
        }
    }

    private static final Comparator<Entry> OLDEST = Comparator.comparingLong((Entry each) -> each.epoch)
            .thenComparingLong(each -> each.seq)
            .thenComparingInt(each -> each.record.partition())
            .thenComparingLong(each -> each.record.offset());

    private final Map<String, PriorityQueue<Entry>> waiting = new HashMap<>();

    Entry add(ConsumerRecord<byte[], byte[]> record) {
        Entry entry;
        try {
            entry = new Entry(record, PolledBatch.toWrite(record));
        } catch (BadInput setAsideLater) {
            entry = new Entry(record, Write.getDefaultInstance());
        }
        if (!entry.id.isEmpty()) {
            waiting.computeIfAbsent(entry.id, none -> new PriorityQueue<>(1, OLDEST))
                    .add(entry);
        }
        return entry;
    }

    boolean followsAnotherPartition(Entry entry) {
        return !entry.givenOut
                && !entry.id.isEmpty()
                && queueOf(entry).element().record.partition() != entry.record.partition();
    }

    /** Gives the record, after the older ones of its id. None is given twice. */
    void giveOut(Entry entry, List<ConsumerRecord<byte[], byte[]>> out) {
        while (!entry.givenOut) {
            Entry oldest = entry.id.isEmpty() ? entry : queueOf(entry).remove();
            oldest.givenOut = true;
            out.add(oldest.record);
        }
        waiting.computeIfPresent(entry.id, (id, rest) -> rest.isEmpty() ? null : rest);
    }

    void drop(int partition) {
        waiting.values().forEach(each -> each.removeIf(entry -> entry.record.partition() == partition));
        waiting.values().removeIf(PriorityQueue::isEmpty);
    }

    private PriorityQueue<Entry> queueOf(Entry entry) {
        return Objects.requireNonNull(waiting.get(entry.id));
    }
}
