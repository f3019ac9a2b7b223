package io.starling.cli.ingest;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.starling.cli.ingest.Batches.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the offsets that a poll has passed over because compaction has deleted their records. A transaction's marker
 * and aborted records are passed over too, and the leader's log tells which those are. That it still has a record proves
 * nothing, since each replica compacts by itself, and the poll may have read another.
 */
final class Holes {
    private final Batches batches;

    /** The markers that a fetch has shown ahead of the polls. Only they are kept, since a record may yet be deleted. */
    private final Map<TopicPartition, RangeSet<Long>> markers = new HashMap<>();

    /** Where each partition's last poll ended. Offsets that are read again may have been given anew. */
    private final Map<TopicPartition, Long> polled = new HashMap<>();

    Holes(Batches batches) {
        this.batches = batches;
    }

    /** For each partition that has one, the first such offset from the given one on. */
    Map<TopicPartition, Long> firstDeleted(ConsumerRecords<?, ?> records, Map<TopicPartition, Long> from) {
        Map<TopicPartition, Long> deleted = new HashMap<>();
        Map<TopicPartition, RangeSet<Long>> open = new HashMap<>();
        records.nextOffsets().forEach((partition, next) -> {
            long first = from.getOrDefault(partition, next.offset());
            if (first < polled.getOrDefault(partition, 0L)) {
                markers.remove(partition);
            }
            polled.put(partition, next.offset());
            RangeSet<Long> holes = passedOver(records.records(partition), first, next.offset());
            holes.removeAll(markers.getOrDefault(partition, ImmutableRangeSet.of()));
            open.put(partition, holes);
        });
        open.values().removeIf(RangeSet::isEmpty);
        while (!open.isEmpty()) {
            batches.from(Maps.transformValues(open, Holes::first)).forEach((partition, stored) -> {
                RangeSet<Long> holes = open.getOrDefault(partition, TreeRangeSet.create());
                holes.removeAll(offsetsOf(stored, Batch::hidden));
                markers.put(partition, offsetsOf(stored, Batch::marker));
                if (!holes.isEmpty()
                        && first(holes) <= stored.get(stored.size() - 1).last()) {
                    deleted.put(partition, first(holes));
                    holes.clear();
                }
            });
            open.values().removeIf(RangeSet::isEmpty);
        }
        return deleted;
    }

    private static RangeSet<Long> passedOver(List<? extends ConsumerRecord<?, ?>> records, long from, long next) {
        RangeSet<Long> holes = TreeRangeSet.create();
        long expected = from;
        for (ConsumerRecord<?, ?> record : records) {
            if (record.offset() > expected) {
                holes.add(Range.closedOpen(expected, record.offset()));
            }
            expected = Math.max(expected, record.offset() + 1);
        }
        if (next > expected) {
            holes.add(Range.closedOpen(expected, next));
        }
        return holes;
    }

    private static RangeSet<Long> offsetsOf(List<Batch> stored, Predicate<Batch> wanted) {
        return TreeRangeSet.create(stored.stream()
                .filter(wanted)
                .map(batch -> Range.closedOpen(batch.first(), batch.last() + 1))
                .toList());
    }

    private static long first(RangeSet<Long> holes) {
        return holes.span().lowerEndpoint();
    }
}
