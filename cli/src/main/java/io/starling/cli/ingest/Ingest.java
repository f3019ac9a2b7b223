package io.starling.cli.ingest;

import io.starling.api.v1.Outcome;
import io.starling.cli.ingest.BadRecords.Rejected;
import io.starling.client.StarlingClient;
import io.starling.model.BadInput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.logging.Logger;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;

/**
 * Polls records, keeps a bounded number on their way to the cluster, and commits a batch's offsets only once it and all
 * before it have their outcomes, and their bad records are set aside. It runs on one thread.
 */
public final class Ingest implements ConsumerRebalanceListener {
    public static final Duration RETRY_FOR = Duration.ofMinutes(4);

    private static final Logger LOG = Logger.getLogger(Ingest.class.getName());

    /** About 50,000 usual records: enough to keep a cluster busy, and too few to overload it. */
    private static final long MOST_UNSETTLED_BYTES = 16 << 20;

    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration COMMIT_EVERY = Duration.ofMillis(500);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(10);
    private static final Duration BROKERS_PATIENCE = Duration.ofSeconds(20);

    private final Consumer<byte[], byte[]> consumer;
    private final BadRecords badRecords;
    private final StarlingClient client;
    private final Queue<PolledBatch> unsettled = new ArrayDeque<>();
    /** For each partition that is still ours, the offset below which every record is done. */
    private final Map<TopicPartition, OffsetAndMetadata> done = new HashMap<>();

    private final Map<Outcome, Long> counts = new EnumMap<>(Outcome.class);
    private long unsettledBytes;
    private long committedNanos = System.nanoTime();
    private long reportedNanos = System.nanoTime();
    private String newestRejection = "";
    private boolean ended;

    private Ingest(Consumer<byte[], byte[]> consumer, BadRecords badRecords, StarlingClient client) {
        this.consumer = consumer;
        this.badRecords = badRecords;
        this.client = client;
    }

    /**
     * Returns what came of it, in words.
     *
     * @param client must retry for {@link #RETRY_FOR}, and stop at a failure
     */
    public static String run(KafkaOptions kafka, StarlingClient client, boolean untilCaughtUp, BooleanSupplier stopped)
            throws IOException {
        try (Consumer<byte[], byte[]> consumer = kafka.consumer();
                Producer<byte[], byte[]> producer = kafka.producer()) {
            for (String topic : kafka.topics) {
                if (consumer.partitionsFor(topic, BROKERS_PATIENCE).isEmpty()) {
                    throw BadInput.of("Kafka has no topic %s", BadInput.quote(topic));
                }
            }
            producer.partitionsFor(kafka.badTopic); // A missing topic must not wait for the first bad record to show.
            var ingest = new Ingest(consumer, new BadRecords(producer, kafka.badTopic), client);
            consumer.subscribe(kafka.topics, ingest);
            ingest.runUntil(() -> stopped.getAsBoolean() || (untilCaughtUp && ingest.isCaughtUp()));
            return ingest.inWords();
        } catch (KafkaException failure) {
            Throwable cause = failure.getCause();
            String why = cause == null ? "" : ": " + cause.getMessage();
            throw new IllegalStateException("Kafka at " + kafka.brokers + ": " + failure.getMessage() + why, failure);
        }
    }

    private void runUntil(BooleanSupplier enough) {
        try {
            while (!enough.getAsBoolean()) {
                turn();
            }
            onPartitionsRevoked(consumer.assignment());
        } finally {
            ended = true;
        }
    }

    private void turn() {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
        if (!records.nextOffsets().isEmpty()) {
            var batch = new PolledBatch(records, client);
            unsettled.add(batch);
            unsettledBytes += batch.bytes();
        }
        while (!unsettled.isEmpty() && isTimeToFinish(unsettled.element())) {
            finishOldest();
        }
        long now = System.nanoTime();
        if (now - committedNanos >= COMMIT_EVERY.toNanos() && !done.isEmpty()) {
            committedNanos = now;
            // A commit that fails is made good by the next.
            consumer.commitAsync(Map.copyOf(done), null);
        }
        if (now - reportedNanos >= REPORT_EVERY.toNanos()) {
            reportedNanos = now;
            LOG.info(inWords());
        }
    }

    private boolean isTimeToFinish(PolledBatch oldest) {
        return unsettledBytes > MOST_UNSETTLED_BYTES
                || oldest.settlesWithin(Duration.ZERO)
                || oldest.age().compareTo(REPORT_EVERY) > 0;
    }

    /** If this fails the batch stays first, so that no later one can be committed over it. */
    private void finishOldest() {
        PolledBatch batch = unsettled.element();
        while (!batch.settlesWithin(REPORT_EVERY)) {
            LOG.warning("Waiting for the cluster to take the records. `starling status` says why it does not.");
        }
        List<Rejected> rejected = batch.conclude(counts);
        badRecords.setAside(rejected);
        if (!rejected.isEmpty()) {
            Rejected newest = rejected.get(rejected.size() - 1);
            newestRejection = ", such as " + newest.origin() + ": " + newest.cause();
        }
        done.putAll(batch.nextOffsets);
        unsettledBytes -= unsettled.remove().bytes();
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        if (ended) {
            return; // The consumer is being closed, perhaps after a failure.
        }
        finishAll();
        try {
            consumer.commitSync(done);
        } catch (CommitFailedException | RebalanceInProgressException moved) {
            LOG.info("The partitions have moved on, and their next reader will repeat some records.");
        }
        done.keySet().removeAll(partitions);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
        if (!ended) {
            finishAll();
            done.keySet().removeAll(partitions);
        }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        LOG.info("Reading " + consumer.assignment());
    }

    private void finishAll() {
        while (!unsettled.isEmpty()) {
            finishOldest();
        }
    }

    private boolean isCaughtUp() {
        return !consumer.assignment().isEmpty()
                && consumer.assignment().stream().map(consumer::currentLag).allMatch(OptionalLong.of(0)::equals);
    }

    private String inWords() {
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
