package io.starling.cli.ingest;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.starling.cli.ingest.Topics.Layout;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.logging.Logger;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** Gives each partition's records in order and without a gap, and commits what is done. One thread uses it. */
final class Reader implements ConsumerRebalanceListener, AutoCloseable {
    private static final Logger LOG = Logger.getLogger(Reader.class.getName());

    private static final Duration COMMIT_EVERY = Duration.ofMillis(100);
    private static final Duration HANDOVER_PATIENCE = Duration.ofSeconds(5);
    private static final Duration LEAVING_PATIENCE = Duration.ofSeconds(1);
    private static final Duration LAST_PATIENCE = Duration.ofMinutes(1);

    /** A group can move no partition, whatever its topic, while one of its members does not poll. */
    private static final Duration LONGEST_ABSENCE = Duration.ofMillis(500);

    /** The records that were given out, and are not done. */
    interface UnderWay {
        /** Returns whether all are done. */
        boolean finishWithin(Duration patience);

        /** Returns whether more may follow. */
        default boolean makeRoomWithin(Duration patience) {
            return true;
        }

        default long mostAtOnce() {
            return Long.MAX_VALUE;
        }

        /** These partitions' records will be read again, so they must never be called done. */
        default void disown(Collection<TopicPartition> partitions) {}
    }

    private final Consumer<byte[], byte[]> consumer;
    private final List<PollBudget> budgets;
    private final Survey survey;
    private final Partitions partitions;
    private final Holes holes;
    private final Bookmarks bookmarks;
    private final Widths widths;
    private final GrowthCheck growth;

    /** In each partition, the offset after those that were given out or wait for their turn. */
    private final Map<TopicPartition, Long> given = new HashMap<>();

    /** By the listener's calls. Under the newer group protocol, the consumer's own set shrinks some polls later. */
    private final Set<TopicPartition> own = new HashSet<>();

    /** Those that were fetched, but were too many for one batch. */
    private Polled due = new Polled();

    private UnderWay underWay = patience -> true;
    private Layout layout = new Layout(Map.of(), Set.of());
    private Map<TopicPartition, OffsetAndMetadata> committed = Map.of();
    private long committedNanos = System.nanoTime();

    /** The consumer is past records that were not given out. */
    private boolean ahead;

    private boolean ended;

    Reader(
            Consumer<byte[], byte[]> consumer,
            List<PollBudget> budgets,
            Survey survey,
            Partitions partitions,
            Holes holes,
            Bookmarks bookmarks,
            Widths widths,
            GrowthCheck growth) {
        this.consumer = consumer;
        this.budgets = budgets;
        this.survey = survey;
        this.partitions = partitions;
        this.holes = holes;
        this.bookmarks = bookmarks;
        this.widths = widths;
        this.growth = growth;
    }

    void subscribe(List<String> names, UnderWay underWay) {
        this.underWay = underWay;
        consumer.subscribe(names, this);
    }

    Polled poll(Duration patience) {
        survey.checkDestination();
        commitSoon();
        if (!(ahead ? underWay.finishWithin(LONGEST_ABSENCE) : underWay.makeRoomWithin(LONGEST_ABSENCE))) {
            stayInGroup();
            return new Polled();
        } else if (due.records().isEmpty()) {
            due = fetch(patience);
        } else {
            stayInGroup();
        }
        return due.takeFirst(underWay.mostAtOnce());
    }

    private Polled fetch(Duration patience) {
        ConsumerRecords<byte[], byte[]> records = ConsumerRecords.empty();
        InvalidOffsetException invalid = null;
        try {
            consumer.resume(Set.copyOf(Sets.intersection(consumer.paused(), own)));
            budgets.forEach(PollBudget::renew);
            records = consumer.poll(patience);
        } catch (InvalidOffsetException failure) {
            invalid = failure;
        } catch (RetriableException failure) {
            onWait(failure);
        }
        try {
            layout = survey.layout();
            widths.check(layout);
            if (!ahead && invalid == null && partitions.arePlaced(own, layout)) {
                growth.check(records.nextOffsets(), layout);
                stopAtDeleted(records);
                return giveOut(records);
            }
            goBack(invalid);
        } catch (Widths.Outgrown outgrown) {
            finishBriefly();
            bookmarks.save(partitions.toBookmarks());
            throw outgrown;
        } catch (RetriableException failure) {
            onWait(failure);
        }
        return new Polled();
    }

    void onDone(Map<TopicPartition, OffsetAndMetadata> nextOffsets) {
        partitions.onDone(nextOffsets);
    }

    boolean isAtEnd() {
        return !ahead
                && due.records().isEmpty()
                && !own.isEmpty()
                && own.stream().map(consumer::currentLag).allMatch(OptionalLong.of(0)::equals);
    }

    void finishAndCommit() {
        finishAll();
        commit(LAST_PATIENCE);
        bookmarks.save(partitions.toBookmarks());
    }

    /** Waits only briefly for the brokers, since the group's coordinator may be the one that is cut off. */
    void finishBriefly() {
        finishAll();
        handOver(LEAVING_PATIENCE);
    }

    /** A group that does not learn of it misses this process after a while, so no failure here matters. */
    @Override
    public void close() {
        ended = true; // It may follow a failure, and must commit nothing then.
        try {
            consumer.close(CloseOptions.timeout(LEAVING_PATIENCE));
        } catch (KafkaException failure) {
            LOG.info("The brokers have not confirmed that this consumer left its group: " + failure.getMessage());
        }
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
        if (!ended) {
            handOver(HANDOVER_PATIENCE);
            forget(revoked);
        }
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> lost) {
        if (!ended) {
            forget(lost);
        }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
        own.addAll(assigned);
        ahead |= own.isEmpty(); // The lag must learn that it no longer has those of an earlier reader.
        LOG.info("Reading " + own);
    }

    private void onWait(RetriableException failure) {
        ahead = true;
        LOG.warning("Waiting for the brokers: " + failure.getMessage());
    }

    private void finishAll() {
        while (!underWay.finishWithin(LONGEST_ABSENCE)) {
            stayInGroup();
        }
    }

    /** Polls for no records. */
    private void stayInGroup() {
        try {
            consumer.pause(consumer.assignment());
            budgets.forEach(PollBudget::renew);
            if (!consumer.poll(Duration.ZERO).nextOffsets().isEmpty()) {
                ahead = true;
            }
        } catch (InvalidOffsetException | RetriableException leftToTheNextPoll) {
            ahead = true;
        }
    }

    /** What is still under way goes on beside the next reader's copy. Each keeps an object's order. */
    private void handOver(Duration patience) {
        var unused = underWay.finishWithin(patience);
        try {
            commit(patience);
        } catch (RetriableException deletedOrAway) {
            LOG.info("The brokers took no commit, so the next reader will repeat some records.");
        }
    }

    private void forget(Collection<TopicPartition> gone) {
        ahead |= !due.records().isEmpty();
        due = new Polled();
        underWay.disown(gone);
        own.removeAll(gone);
        gone.forEach(given::remove);
        partitions.forget(gone);
    }

    private Polled giveOut(ConsumerRecords<byte[], byte[]> records) {
        records.nextOffsets().forEach((partition, next) -> given.put(partition, next.offset()));
        return new Polled(Lists.newArrayList(records), new HashMap<>(records.nextOffsets()));
    }

    private void stopAtDeleted(ConsumerRecords<byte[], byte[]> records) {
        Map<TopicPartition, Long> from = new HashMap<>(given);
        from.replaceAll(partitions::firstToCheck);
        try {
            Map<TopicPartition, Long> deleted;
            do {
                deleted = holes.firstDeleted(records, from);
                deleted.forEach((partition, offset) -> from.put(partition, partitions.onCompacted(partition, offset)));
            } while (!deleted.isEmpty());
        } catch (Gap gap) {
            finishAll();
            handOver(HANDOVER_PATIENCE); // The next run stops too.
            throw gap;
        }
    }

    /** Sets the consumer to the first record that is not done, in each partition. */
    private void goBack(@Nullable InvalidOffsetException invalid) {
        if (!underWay.finishWithin(LONGEST_ABSENCE)) {
            ahead = true;
            return;
        }
        growth.forget();
        layout = survey.askLayout();
        widths.check(layout);
        partitions.place(own, layout);
        if (invalid instanceof OffsetOutOfRangeException outOfRange) {
            commit(HANDOVER_PATIENCE); // At a gap, the next run stops too.
            partitions.onOutOfRange(outOfRange);
        }
        partitions.done().forEach(consumer::seek);
        given.clear();
        partitions.done().forEach((partition, next) -> given.put(partition, next.offset()));
        ahead = false;
    }

    private void commitSoon() {
        if (System.nanoTime() - committedNanos >= COMMIT_EVERY.toNanos()) {
            committedNanos = System.nanoTime();
            if (bookmarks.isDue()) {
                bookmarks.save(partitions.toBookmarks());
            }
            if (!committed.equals(committable())) {
                committed = committable();
                consumer.commitAsync(committed, (offsets, failure) -> {
                    committed = failure == null ? committed : Map.of();
                });
            }
        }
    }

    private void commit(Duration patience) {
        try {
            consumer.commitSync(committable(), patience);
        } catch (CommitFailedException | RebalanceInProgressException moved) {
            LOG.info("The partitions have moved on, and their next reader will repeat some records.");
        }
    }

    /** Brokers refuse the offsets of a deleted topic, and with them the others. */
    private Map<TopicPartition, OffsetAndMetadata> committable() {
        return Map.copyOf(Maps.filterKeys(partitions.commits(widths), layout.partitions()::contains));
    }
}
