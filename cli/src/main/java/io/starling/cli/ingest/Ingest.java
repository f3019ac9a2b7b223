package io.starling.cli.ingest;

import io.starling.api.v1.Outcome;
import io.starling.cli.ingest.BadRecords.Rejected;
import io.starling.client.StarlingClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.logging.Logger;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps a bounded number of records on their way to the cluster, and calls a batch done only once it and all before it
 * have their outcomes, and their bad records are set aside. It runs on one thread.
 */
final class Ingest {
    private static final Logger LOG = Logger.getLogger(Ingest.class.getName());

    /** About 50,000 usual records: enough to keep a cluster busy, and too few to overload it. */
    private static final long MOST_UNSETTLED_BYTES = 16 << 20;

    private static final Duration POLL = Duration.ofMillis(100);

    /** While outcomes are due, since a record counts towards the {@link Lag} until its outcome is seen. */
    private static final Duration SHORT_POLL = Duration.ofMillis(10);

    private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

    private final Reader reader;
    private final BadRecords badRecords;
    private final StarlingClient client;
    private final Queue<PolledBatch> unsettled = new ArrayDeque<>();
    private final Tally tally;
    private final Allowance allowance;
    private long unsettledBytes;
    private long unsettledRecords;
    private long reportedNanos = System.nanoTime();

    Ingest(Reader reader, Allowance allowance, BadRecords badRecords, StarlingClient client, Tally tally) {
        this.allowance = allowance;
        this.tally = tally;
        this.reader = reader;
        this.badRecords = badRecords;
        this.client = client;
    }

    /** Returns false if it must go on at other brokers. */
    boolean runUntil(Vouching vouching, Predicate<Reader> enough, BooleanSupplier rerouted) {
        while (!enough.test(reader)) {
            if (rerouted.getAsBoolean()) {
                reader.finishBriefly();
                return false;
            }
            turn();
            vouching.review();
        }
        reader.finishAndCommit();
        return true;
    }

    private void turn() {
        Polled records = reader.poll(unsettled.isEmpty() ? POLL : SHORT_POLL);
        if (!records.records().isEmpty() || !records.nextOffsets().isEmpty()) {
            var batch = new PolledBatch(records, client);
            unsettled.add(batch);
            unsettledBytes += batch.bytes();
            unsettledRecords += batch.records;
        }
        finishWhile(() -> true, Duration.ZERO);
    }

    Reader.UnderWay underWay() {
        return new Reader.UnderWay() {
            @Override
            public boolean finishWithin(Duration patience) {
                return finishWhile(() -> true, patience);
            }

            @Override
            public boolean makeRoomWithin(Duration patience) {
                return finishWhile(
                        () -> unsettledBytes > MOST_UNSETTLED_BYTES || unsettledRecords > allowance.records(),
                        patience);
            }

            @Override
            public long mostAtOnce() {
                return allowance.records();
            }

            @Override
            public void disown(Collection<TopicPartition> partitions) {
                unsettled.forEach(batch -> batch.nextOffsets.keySet().removeAll(partitions));
            }
        };
    }

    /** Returns false if the time has run out. */
    private boolean finishWhile(BooleanSupplier needed, Duration patience) {
        report();
        long deadline = System.nanoTime() + patience.toNanos();
        while (!unsettled.isEmpty() && needed.getAsBoolean()) {
            if (!unsettled.element().settlesWithin(Duration.ofNanos(deadline - System.nanoTime()))) {
                return false;
            }
            finishOldest();
        }
        return true;
    }

    private void report() {
        long now = System.nanoTime();
        if (now - reportedNanos >= REPORT_EVERY.toNanos()) {
            reportedNanos = now;
            LOG.info(tally.inWords());
            if (!unsettled.isEmpty() && unsettled.element().age().compareTo(REPORT_EVERY) > 0) {
                LOG.warning("Waiting for the cluster to take the records. `starling status` says why it does not.");
            }
        }
    }

    /** If this fails the batch stays first, so that no later one can be committed over it. */
    private void finishOldest() {
        PolledBatch batch = unsettled.element();
        List<Rejected> rejected = batch.conclude(tally.counts);
        badRecords.setAside(rejected);
        if (!rejected.isEmpty()) {
            Rejected newest = rejected.get(rejected.size() - 1);
            tally.newestRejection = ", such as " + newest.origin() + ": " + newest.cause();
        }
        reader.onDone(batch.nextOffsets);
        unsettledRecords -= batch.records;
        unsettledBytes -= unsettled.remove().bytes();
    }

    static final class Tally {
        final Map<Outcome, Long> counts = new EnumMap<>(Outcome.class);
        String newestRejection = "";

        String inWords() {
            return String.format(
                    Locale.ROOT,
                    "%d applied, %d duplicate, %d superseded, %d set aside%s",
                    counts.getOrDefault(Outcome.APPLIED, 0L),
                    counts.getOrDefault(Outcome.DUPLICATE, 0L),
                    counts.getOrDefault(Outcome.SUPERSEDED, 0L),
                    counts.getOrDefault(Outcome.INVALID, 0L),
                    newestRejection);
        }
    }
}
