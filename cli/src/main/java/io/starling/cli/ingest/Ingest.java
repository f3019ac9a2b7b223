package io.starling.cli.ingest;

import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.api.v1.Outcome;
import io.starling.cli.ingest.BadRecords.Rejected;
import io.starling.client.StarlingClient;
import io.starling.client.WriteSeries;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.logging.Logger;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bounded number of records on their way to the cluster, and calls a batch done only once it and all before it
 * have their outcomes, and their bad records are set aside. Those without room are {@link Parked}. It runs on one thread.
 */
final class Ingest {
    private static final Logger LOG = Logger.getLogger(Ingest.class.getName());

    /** About 50,000 usual records: enough to keep a cluster busy, and too few to overload it. */
    private static final long MOST_UNSETTLED_BYTES = 16 << 20;

    /** Beyond this it reads no further until the cluster has room. */
    private static final long MOST_PARKED_BYTES = Runtime.getRuntime().maxMemory() / 4;

    /** Results are fresh only up to the last try that has found no room. */
    private static final Duration RETRY_EVERY = Duration.ofMillis(100);

    private static final int MOST_WHILE_FULL = 100;

    /** Writes without room use up their space's rate too, so such a try has only this part of what may be under way. */
    private static final int PART_WHILE_FULL = 200;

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
    private final Parked parked;
    private WriteSeries series;
    private long retryDueNanos = System.nanoTime();

    /** When a parked record last found room, or none was parked. */
    private long roomNanos = System.nanoTime();

    /** The offsets that were done when the retry left that is under way, or null without one. */
    private @Nullable Map<TopicPartition, OffsetAndMetadata> doneAtRetry;

    private long unsettledBytes;
    private long unsettledRecords;
    private long reportedNanos = System.nanoTime();

    Ingest(Reader reader, Allowance allowance, BadRecords badRecords, StarlingClient client, Tally tally) {
        this.allowance = allowance;
        this.tally = tally;
        this.reader = reader;
        parked = reader.partitions.parked;
        this.badRecords = badRecords;
        this.client = client;
        series = client.newSeries();
    }

    /** Returns false if it must go on at other brokers. */
    boolean runUntil(Vouching vouching, BooleanSupplier enough, BooleanSupplier rerouted) {
        while (!enough.getAsBoolean()) {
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

    /** For a run that is to end, which waits for room only as long as for the cluster. */
    boolean hasCaughtUp(Lag lag) {
        if (!parked.isEmpty() && System.nanoTime() - roomNanos > ClusterCalls.RETRY_FOR.toNanos()) {
            reader.finishAndCommit();
            throw new IllegalStateException(parkedInWords());
        }
        return parked.isEmpty()
                && lag.hasReachedFirstEnds()
                && reader.isAtEnd()
                && finishWhile(() -> true, POLL)
                && parked.isEmpty();
    }

    private void turn() {
        Polled records = reader.poll(unsettled.isEmpty() && parked.isEmpty() ? POLL : SHORT_POLL);
        if (!records.records().isEmpty() || !records.nextOffsets().isEmpty()) {
            send(records, false);
        }
        finishWhile(() -> true, Duration.ZERO);
        if (!parked.isEmpty() && doneAtRetry == null) {
            retry(System.nanoTime());
        }
    }

    private void retry(long now) {
        boolean isDue = now - retryDueNanos >= 0;
        long most = parked.mayHaveRoom()
                ? 1 + allowance.records() / 4
                : Math.min(MOST_WHILE_FULL, 1 + allowance.records() / PART_WHILE_FULL);
        var some = parked.toTry(isDue || parked.mayFindRoom(), most, MOST_UNSETTLED_BYTES / 4);
        retryDueNanos = isDue ? now + RETRY_EVERY.toNanos() : retryDueNanos;
        if (!some.isEmpty()) {
            doneAtRetry = reader.partitions.done();
            send(new Polled(some, new HashMap<>()), true);
        }
    }

    private void send(Polled records, boolean isRetry) {
        var batch = new PolledBatch(records, isRetry, reader.partitions, series);
        unsettled.add(batch);
        unsettledBytes += batch.bytes();
        unsettledRecords += batch.records;
    }

    Reader.UnderWay underWay() {
        return new Reader.UnderWay() {
            @Override
            public boolean finishWithin(Duration patience) {
                return finishWhile(() -> true, patience);
            }

            @Override
            public boolean makeRoomWithin(Duration patience) {
                if (hasParkedEnough()) {
                    Uninterruptibles.sleepUninterruptibly(SHORT_POLL);
                    return false;
                }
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

            @Override
            public void onPlaced() {
                series = client.newSeries(); // The last may still bar objects that were disowned.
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
            if (!parked.isEmpty()) {
                LOG.warning(parkedInWords());
            }
        }
    }

    private boolean hasParkedEnough() {
        return parked.bytes() > MOST_PARKED_BYTES || parked.hasTooManyObjects();
    }

    private String parkedInWords() {
        return parked.count() + " records wait for room in the cluster, so their offsets stay uncommitted"
                + (hasParkedEnough() ? " and no more are read" : "")
                + ". `starling status` says what is full.";
    }

    /** If this fails the batch stays first, so that no later one can be committed over it. */
    private void finishOldest() {
        PolledBatch batch = unsettled.element();
        int withoutRoom = parked.objectsWithoutRoom();
        List<Rejected> rejected = batch.conclude(tally.counts);
        badRecords.setAside(rejected);
        if (!rejected.isEmpty()) {
            Rejected newest = rejected.get(rejected.size() - 1);
            tally.newestRejection = ", such as " + newest.origin() + ": " + newest.cause();
        }
        if (batch.isRetry) {
            reader.partitions.onTried(Objects.requireNonNull(doneAtRetry));
            doneAtRetry = null;
        }
        boolean foundRoom = parked.objectsWithoutRoom() < withoutRoom;
        roomNanos = foundRoom || withoutRoom == 0 ? System.nanoTime() : roomNanos;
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
