package io.starling.cli.ingest;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Streams;
import io.starling.cli.ingest.Topics.Layout;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.logging.Logger;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * When a topic gets more partitions, keys move, also between the old ones, and no offset or clock says which of an
 * object's records came first. That matters only for what outlasts a later report: tags, and a removal's clearing of
 * tags and marks. So while a topic's order is in doubt, removals go first, then updates with tags, then the rest.
 */
final class Growth implements AutoCloseable {
    private static final Logger LOG = Logger.getLogger(Growth.class.getName());

    /** By default a producer learns of new partitions within five minutes. */
    static final long KEYS_MOVE_NANOS = MINUTES.toNanos(6);

    /** The group's consumer must be polled meanwhile. */
    private static final long TURN_NANOS = SECONDS.toNanos(1);

    private record Scouts(Scout removals, Scout tags) {}

    private final Supplier<Scout.Source> sources;
    private final Scout.Ends ends;
    private final Partitions partitions;
    private final Scout.Sink sink;
    private final LongSupplier clock;

    private Layout layout = new Layout(Map.of(), Set.of());
    private Set<TopicPartition> doubted = Set.of();
    private @Nullable Scouts scouts;
    private Runnable meanwhile = () -> {};
    private long movedNanos;
    private long lookedNanos;

    /** The ends from when no more keys moved. The doubt is over once the group has done all below them. */
    private @Nullable Map<TopicPartition, Long> lastEnds;

    Growth(
            Supplier<Scout.Source> sources,
            Scout.Ends ends,
            Partitions partitions,
            Scout.Sink sink,
            LongSupplier clock) {
        this.sources = sources;
        this.ends = ends;
        this.partitions = partitions;
        this.sink = sink;
        this.clock = clock;
    }

    /** Earlier records count as lag until their outcomes are seen, which must not wait for the scouts. */
    void whileWaiting(Runnable seeOutcomes) {
        meanwhile = seeOutcomes;
    }

    /** Returns true if these records may be sent, and false if it needs another call for them. */
    boolean clear(ConsumerRecords<byte[], byte[]> records, Layout current) {
        follow(current);
        if (!doubted.isEmpty() && clock.getAsLong() - lookedNanos >= TURN_NANOS) {
            lookAtGroup();
        }
        if (doubted.isEmpty() || records.isEmpty()) {
            return true;
        }
        if (scouts == null) {
            Map<TopicPartition, Long> done = partitions.doneByGroup(doubted, layout);
            var removals = new Scout(sources.get(), ends, done, PolledBatch::isRemoval, null, sink, meanwhile);
            scouts = new Scouts(
                    removals, new Scout(sources.get(), ends, done, PolledBatch::hasTags, removals, sink, meanwhile));
        }
        long deadline = System.nanoTime() + TURN_NANOS;
        return (Streams.stream(records).allMatch(each -> PolledBatch.hasTags(each) || PolledBatch.isRemoval(each))
                        || scouts.tags.clear(records, deadline))
                && scouts.removals.clear(records, deadline);
    }

    @Override
    public void close() {
        if (scouts != null) {
            scouts.removals.close();
            scouts.tags.close();
            scouts = null;
        }
    }

    private void follow(Layout current) {
        if (current.equals(layout)) {
            return;
        }
        Widths widths = partitions.widths();
        close();
        layout = current;
        Set<String> names = layout.ids().keySet().stream()
                .filter(topic -> widths.isInDoubt(topic, layout))
                .collect(toSet());
        doubted = layout.partitions().stream()
                .filter(each -> names.contains(each.topic()))
                .collect(toSet());
        boolean grown = names.stream().anyMatch(topic -> widths.hasGrown(topic, layout));
        if (grown) {
            LOG.info("Partitions were added to " + names + ", so removals and tags are read ahead for some minutes.");
        }
        movedNanos = clock.getAsLong() + (grown ? KEYS_MOVE_NANOS : 0);
        lookedNanos = clock.getAsLong() - TURN_NANOS;
        lastEnds = null;
    }

    private void lookAtGroup() {
        if (lastEnds == null && clock.getAsLong() - movedNanos >= 0) {
            lastEnds = ends.of(doubted);
        }
        Map<TopicPartition, Long> done = partitions.doneByGroup(doubted, layout);
        lookedNanos = clock.getAsLong();
        if (lastEnds != null && Scout.covers(done, lastEnds)) {
            partitions.widths().settle(layout);
            doubted = Set.of();
            close();
        } else if (scouts != null) {
            scouts.removals.skipTo(done);
            scouts.tags.skipTo(done);
        }
    }
}
