package io.starling.cli.ingest;

import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cli.ingest.BadRecords.Rejected;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResults;
import io.starling.model.BadInput;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The records of one poll, on their way to their outcomes. */
final class PolledBatch {
    final Map<TopicPartition, OffsetAndMetadata> nextOffsets;
    final int records;
    private final List<ConsumerRecord<byte[], byte[]>> sent;
    private final List<Rejected> rejected = new ArrayList<>();
    private final CountDownLatch settled = new CountDownLatch(1);
    private final long startNanos = System.nanoTime();
    private @Nullable WriteResults results;
    private long bytes;

    PolledBatch(Polled polled, StarlingClient client) {
        nextOffsets = polled.nextOffsets();
        records = polled.records().size();
        sent = new ArrayList<>(records);
        List<Write> writes = new ArrayList<>(records);
        for (ConsumerRecord<byte[], byte[]> record : polled.records()) {
            bytes += Polled.bytesOf(record);
            try {
                writes.add(toWrite(record));
                sent.add(record);
            } catch (BadInput bad) {
                rejected.add(new Rejected(record, String.valueOf(bad.getMessage())));
            }
        }
        if (writes.isEmpty()) {
            settled.countDown();
            return;
        }
        client.write(writes, outcomes -> {
            results = outcomes;
            settled.countDown();
        });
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

    /** Once settled: adds the outcomes to the counts, and returns the records to set aside. */
    List<Rejected> conclude(Map<Outcome, Long> counts) {
        counts.merge(Outcome.INVALID, (long) rejected.size(), Long::sum);
        for (int index = 0; index < sent.size(); index++) {
            Outcome outcome = finalOutcome(Objects.requireNonNull(results), index);
            if (outcome == Outcome.INVALID) {
                rejected.add(new Rejected(sent.get(index), results.get(index).error()));
            }
            counts.merge(outcome, 1L, Long::sum);
        }
        return rejected;
    }

    static Outcome finalOutcome(WriteResults results, int index) {
        Outcome outcome = results.outcome(index);
        if (outcome == Outcome.REFUSED || outcome == Outcome.UNKNOWN) {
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
