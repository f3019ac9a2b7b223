package io.starling.cli.ingest;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** The records of one partition that have been fetched, and wait for their turn. */
final class HeldRecords {
    record Held(ConsumerRecord<byte[], byte[]> record, long fetchedNanos) {}

    /** A producer may give any timestamp, but a commit has room for 18 digits. */
    private static final long LATEST_TIME = 999_999_999_999_999_999L;

    final TopicPartition partition;
    private final ArrayDeque<Held> records = new ArrayDeque<>();
    private long bytes;

    /** The offset after those that were passed on. */
    private long from;

    /** The offset after all that were added, which may end with some that have no record. */
    private OffsetAndMetadata end;

    HeldRecords(TopicPartition partition, long from) {
        this.partition = partition;
        this.from = from;
        end = new OffsetAndMetadata(from);
    }

    /** Takes the first, and more while it has fewer than so many bytes. Returns the offset after those. */
    OffsetAndMetadata add(
            List<ConsumerRecord<byte[], byte[]>> fetched, OffsetAndMetadata next, long mostBytes, long nowNanos) {
        for (var rest = fetched.iterator(); rest.hasNext(); ) {
            ConsumerRecord<byte[], byte[]> record = rest.next();
            records.add(new Held(record, nowNanos));
            bytes += Polled.bytesOf(record);
            if (bytes >= mostBytes && rest.hasNext()) {
                end = after(record);
                return end;
            }
        }
        end = next;
        return end;
    }

    boolean isEmpty() {
        return records.isEmpty();
    }

    long bytes() {
        return bytes;
    }

    long from() {
        return from;
    }

    Held first() {
        return records.element();
    }

    long firstTime() {
        return Longs.constrainToRange(first().record.timestamp(), 0, LATEST_TIME);
    }

    void passFirst(Polled out) {
        ConsumerRecord<byte[], byte[]> record = records.remove().record;
        bytes -= Polled.bytesOf(record);
        from = record.offset() + 1;
        out.records().add(record);
        out.nextOffsets().put(partition, after(record));
    }

    /** It is of no use afterwards. */
    void passRest(Polled out) {
        records.forEach(each -> out.records().add(each.record));
        out.nextOffsets().put(partition, end);
    }

    private static OffsetAndMetadata after(ConsumerRecord<?, ?> record) {
        return new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), "");
    }
}
