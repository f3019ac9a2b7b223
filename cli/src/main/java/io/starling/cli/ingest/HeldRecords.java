package io.starling.cli.ingest;

import com.google.common.math.Quantiles;
import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
    private final IdOrder ids;

    /** Those of the first records, as far as they have been merged. */
    private final ArrayDeque<IdOrder.Entry> entries = new ArrayDeque<>();

    private final List<ConsumerRecord<byte[], byte[]>> unmerged = new ArrayList<>();
    private long bytes;
    private long medianTime;

    /** For so many more records, the median is that of records behind them. */
    private int beforeMedian;

    /** The offset after those that were passed on. */
    private long from;

    /** The offset after all that were added, which may end with some that have no record. */
    private OffsetAndMetadata end;

    HeldRecords(TopicPartition partition, long from, IdOrder ids) {
        this.ids = ids;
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
            unmerged.add(record);
            beforeMedian = 0;
            bytes += Polled.bytesOf(record);
            if (bytes >= mostBytes && rest.hasNext()) {
                end = Polled.after(record);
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

    long end() {
        return end.offset();
    }

    /** It must come between {@link #add} and {@link #passFirst}. */
    void merge() {
        unmerged.forEach(record -> entries.add(ids.add(record)));
        unmerged.clear();
    }

    Held first() {
        return records.element();
    }

    /** The first record came before the others, so a timestamp above most of theirs is from a fast clock. */
    long firstTime() {
        if (beforeMedian <= 0) {
            medianTime = (long) Quantiles.median()
                    .computeInPlace(records.stream()
                            .mapToDouble(each -> each.record.timestamp())
                            .toArray());
            beforeMedian = (records.size() + 1) / 2;
        }
        return Longs.constrainToRange(Math.min(first().record.timestamp(), medianTime), 0, LATEST_TIME);
    }

    /** When its turn comes. A record that follows another partition's may be from a slow clock, so it waits while it can. */
    long turnTime() {
        long first = firstTime();
        return ids.followsAnotherPartition(entries.element()) ? Math.max(first, medianTime) : first;
    }

    void passFirst(Polled out) {
        ConsumerRecord<byte[], byte[]> record = records.remove().record;
        bytes -= Polled.bytesOf(record);
        from = record.offset() + 1;
        beforeMedian--;
        ids.giveOut(entries.remove(), out.records());
        out.nextOffsets().put(partition, Polled.after(record));
    }

    /** It is of no use afterwards. */
    void passRest(Polled out) {
        entries.forEach(entry -> ids.giveOut(entry, out.records()));
        out.records().addAll(unmerged);
        out.nextOffsets().put(partition, end);
    }
}
