package io.starling.cli.ingest;

import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cli.ingest.BadRecords.Rejected;
import io.starling.client.WriteResults;
import io.starling.client.WriteSeries;
import io.starling.model.BadInput;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The records of one poll, or some parked ones, on their way to their outcomes. */
final class PolledBatch {
    private static final int HELD = -1;

    /** @param index its place among the writes, or {@link #HELD} if it must wait behind a parked record */
    private record Valid(ConsumerRecord<byte[], byte[]> record, String id, int index) {}

    /** It lacks the partitions that were disowned. */
    final Map<TopicPartition, OffsetAndMetadata> nextOffsets;

    final int records;
    final boolean isRetry;
    private final Parked parked;
    private final List<Valid> valid;
    private final List<Rejected> rejected = new ArrayList<>();
    private final CountDownLatch settled = new CountDownLatch(1);
    private final long startNanos = System.nanoTime();
    private @Nullable WriteResults results;
    private long bytes;

    /** @param isRetry whether the records are parked */
    PolledBatch(Polled polled, boolean isRetry, Partitions partitions, WriteSeries series) {
        this.isRetry = isRetry;
        parked = partitions.parked;
        nextOffsets = polled.nextOffsets();
        records = polled.records().size();
        valid = new ArrayList<>(records);
        List<Write> writes = new ArrayList<>(records);
        for (ConsumerRecord<byte[], byte[]> record : polled.records()) {
            bytes += Polled.bytesOf(record);
            try {
                Write write = toWrite(record);
                if (!isRetry && partitions.wasDone(record, write.getId())) {
                    continue;
                }
                boolean isHeld = !isRetry && parked.holds(write.getId());
                valid.add(new Valid(record, write.getId(), isHeld ? HELD : writes.size()));
                if (!isHeld) {
                    writes.add(write);
                }
            } catch (BadInput bad) {
                if (!partitions.wasDone(record, "")) {
                    rejected.add(new Rejected(record, String.valueOf(bad.getMessage())));
                }
            }
        }
        Consumer<WriteResults> onSettled = outcomes -> {
            results = outcomes;
            settled.countDown();
        };
        if (isRetry) {
            series.writeAgain(writes, onSettled);
        } else {
            series.write(writes, onSettled);
        }
    }

    long bytes() {
        return bytes;
    }

    Duration age() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    boolean settlesWithin(Duration time) {
        return Uninterruptibles.awaitUninterruptibly(settled, time);
    }

    /** Once settled: parks what has no room, adds the other outcomes to the counts, and returns the records to set aside. */
    List<Rejected> conclude(Map<Outcome, Long> counts) {
        WriteResults outcomes = Objects.requireNonNull(results);
        counts.merge(Outcome.INVALID, (long) rejected.size(), Long::sum);
        valid.forEach(each -> conclude(each, outcomes, counts));
        return rejected;
    }

    private void conclude(Valid each, WriteResults outcomes, Map<Outcome, Long> counts) {
        if (each.index == HELD) {
            parked.onHeld(each.id, each.record, isOwn(each));
        } else if (!isUnsettled(outcomes.outcome(each.index))
                || outcomes.lackOfRoom(each.index).isEmpty()) {
            Outcome outcome = finalOutcome(outcomes, each.index);
            if (outcome == Outcome.INVALID) {
                rejected.add(new Rejected(each.record, outcomes.get(each.index).error()));
            }
            counts.merge(outcome, 1L, Long::sum);
            if (isRetry) {
                parked.onDone(each.id, each.record);
            }
        } else if (isRetry) {
            parked.onRefusedAgain(each.id, outcomes.laterMayFit(each.index));
        } else if (isOwn(each)) {
            parked.onRefused(each.id, each.record, outcomes.laterMayFit(each.index));
        }
    }

    private boolean isOwn(Valid each) {
        return nextOffsets.containsKey(Polled.partitionOf(each.record));
    }

    private static boolean isUnsettled(Outcome outcome) {
        return outcome == Outcome.REFUSED || outcome == Outcome.UNKNOWN;
    }

    static Outcome finalOutcome(WriteResults results, int index) {
        Outcome outcome = results.outcome(index);
        if (isUnsettled(outcome)) {
            throw new IllegalStateException("The cluster did not take a record, so its offset stays uncommitted: "
                    + results.get(index).error());
        }
        return outcome;
    }

    /** A record may be read again at any later time. Only sequence numbers make that harmless, so marks are refused. */
    static Write toWrite(ConsumerRecord<byte[], byte[]> record) {
        byte[] value = record.value();
        if (value == null) {
            throw new BadInput("the record has no value; to remove an object, send a remove with a sequence number");
        }
        Line line = Lines.parse(value, 0, value.length);
        if (line instanceof Line.Bad bad) {
            throw new BadInput(bad.error());
        }
        if (!(line instanceof Line.Writing writing) || writing.write().getOp() == Write.Op.MARK) {
            throw new BadInput("op must be update or remove in a record");
        }
        Write write = writing.write();
        boolean needsTime = write.getOp() == Write.Op.UPDATE && !write.hasFixTime() && record.timestamp() >= 0;
        return needsTime ? write.toBuilder().setFixTime(record.timestamp()).build() : write;
    }
}
