package io.starling.cli.ingest;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.api.v1.Outcome;
import io.starling.cli.ingest.BadRecords.Rejected;
import io.starling.cli.ingest.Leaders.Detour;
import io.starling.client.StarlingClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.logging.Logger;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnreleasedInstanceIdException;

/**
 * Keeps a bounded number of records on their way to the cluster, and calls a batch done only once it and all before it
 * have their outcomes, and their bad records are set aside. It runs on one thread.
 */
public final class Ingest {
    public static final Duration RETRY_FOR = Duration.ofMinutes(4);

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

    private Ingest(Reader reader, Allowance allowance, BadRecords badRecords, StarlingClient client, Tally tally) {
        this.allowance = allowance;
        this.tally = tally;
        this.reader = reader;
        this.badRecords = badRecords;
        this.client = client;
    }

    /**
     * Returns what came of it, in words.
     *
     * @param client must retry for {@link #RETRY_FOR}, and stop at a failure
     * @param live whether the topics are sources, for which results wait
     * @param sayBehind connects a client that is behind until it is closed
     */
    public static String run(
            Preflight found,
            StarlingClient client,
            Destination destination,
            Supplier<StarlingClient> sayBehind,
            boolean live,
            boolean untilCaughtUp,
            BooleanSupplier stopped)
            throws IOException {
        List<String> topics = live ? found.kafka().topics : List.of();
        Map<String, String> lasting = Maps.toMap(topics, found::sourceOf);
        Map<String, String> passing = Maps.toMap(topics, found::passingSourceOf);
        Map<String, String> sources = untilCaughtUp ? passing : lasting;
        var lag = new Lag();
        var calls = new ClusterCalls(stopped);
        var bookmarks = new Bookmarks(client.sources(), found::sourceOf, calls);
        try (var vouching = new Vouching(sources, untilCaughtUp ? lasting : passing, lag, client, calls, sayBehind)) {
            Tally tally = readUntil(
                    found,
                    client,
                    destination,
                    lag,
                    bookmarks,
                    vouching,
                    reader ->
                            stopped.getAsBoolean() || (untilCaughtUp && lag.hasReachedFirstEnds() && reader.isAtEnd()),
                    () -> {
                        if (!stopped.getAsBoolean()) {
                            vouching.end();
                        }
                    });
            bookmarks.awaitSaved();
            return tally.inWords();
        }
    }

    /** @param onCommitted runs after the last commit, while the lag is still kept up to date */
    private static Tally readUntil(
            Preflight found,
            StarlingClient client,
            Destination destination,
            Lag lag,
            Bookmarks bookmarks,
            Vouching vouching,
            Predicate<Reader> enough,
            Runnable onCommitted)
            throws IOException {
        KafkaOptions kafka = found.kafka();
        var leaders = new Leaders(lag);
        try (var canvass = new Canvass(kafka.links(), kafka.topics(), kafka.topics, leaders, lag);
                BrokerLinks links = kafka.links()) {
            canvass.start();
            var holes = new Holes(new Batches(links, leaders, kafka.isolationLevel()));
            var tally = new Tally();
            var allowance = new Allowance(client, destination.space());
            // Kafka's clients stay with a broker for as long as it answers, so only new ones leave one that is cut off.
            for (boolean first = true; ; first = false) {
                Detour detour = leaders.detour();
                KafkaOptions route = detour == null ? kafka : kafka.through(detour.brokers());
                var keys = new PollBudget();
                var values = new PollBudget();
                try (Producer<byte[], byte[]> producer = route.producer();
                        Topics topics = route.topics();
                        Survey survey = new Survey(route::topics, lag, destination);
                        var reader = new Reader(
                                route.consumer(keys, values, found.brokers(), found.partitions()),
                                List.of(keys, values),
                                survey,
                                new Partitions(
                                        topics,
                                        kafka.group,
                                        kafka.start(),
                                        lag,
                                        new StoredOffsets(topics, bookmarks, destination)),
                                holes,
                                bookmarks,
                                new TimeOrder(lag))) {
                    new StoredOffsets(topics, bookmarks, destination).checkBeforeJoining();
                    var ingest = new Ingest(reader, allowance, new BadRecords(producer, kafka.badTopic), client, tally);
                    survey.start();
                    reader.subscribe(kafka.topics, ingest.underWay());
                    if (ingest.runUntil(vouching, enough, () -> !Objects.equals(detour, leaders.detour()))) {
                        onCommitted.run();
                        return tally;
                    }
                } catch (UnreleasedInstanceIdException taken) {
                    if (first) {
                        throw taken;
                    }
                    LOG.warning("Waiting for the group to miss this process's last consumer: " + taken.getMessage());
                    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                }
            }
        } catch (Gap gap) {
            vouching.register(); // The space lacks records, even if this is the first run.
            throw gap;
        } catch (KafkaException failure) {
            throw kafka.inWords(failure);
        } catch (LinkageError failure) {
            throw KafkaOptions.withoutCodec(failure);
        }
    }

    /** Returns false if it must go on at other brokers. */
    private boolean runUntil(Vouching vouching, Predicate<Reader> enough, BooleanSupplier rerouted) {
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

    private Reader.UnderWay underWay() {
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

    private static final class Tally {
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
