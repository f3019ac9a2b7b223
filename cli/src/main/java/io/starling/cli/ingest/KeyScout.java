package io.starling.cli.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import io.starling.cli.ingest.Leaders.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Reads the keys of all partitions of the topics that lack the operator's word, whichever process owns them. An earlier
 * record of an object may lie in any, and nothing else shows it. One thread uses it.
 */
final class KeyScout implements GrowthCheck.Scout {
    /** A record can be read only once the followers have it. */
    private static final int FOLLOWERS_PAUSE_MS = 2;

    /** @param epoch that of the last batch, by which a leader tells whether its log was cut short since */
    private record Place(KeyPlaces keys, long offset, Optional<Integer> epoch) {}

    private record Fetched(Map<TopicPartition, Place> from, Map<TopicPartition, PartitionData> partitions) {}

    private final BrokerLinks links;
    private final Leaders leaders;
    private final Topics topics;
    private final BufferSupplier buffers = BufferSupplier.create();
    private final Map<TopicPartition, Place> places = new HashMap<>();

    /** They are read outside the links' calls, which swallow exceptions. */
    private final List<Fetched> unread = new ArrayList<>();

    KeyScout(BrokerLinks links, Leaders leaders, Topics topics, Widths widths) {
        this.topics = topics;
        this.links = links;
        this.leaders = leaders;
        widths.unvouched()
                .values()
                .forEach(keys -> keys.firstEnds()
                        .forEach((partition, end) -> places.put(partition, new Place(keys, end, Optional.empty()))));
    }

    /** It asks for the records right behind the ends, so that one round trip is usually enough. */
    @Override
    public Runnable setOut(Set<TopicPartition> existing) {
        Map<TopicPartition, Place> from = Map.copyOf(Maps.filterKeys(places, existing::contains));
        if (from.isEmpty()) {
            return () -> {};
        }
        Supplier<Map<TopicPartition, Long>> ends = new LogEnds(links, leaders).begin(from.keySet());
        leaders.byLeader(from::containsKey)
                .forEach((leader, terms) ->
                        links.ask(leader, toFetch(terms), answer -> takeRecords(from, terms, answer)));
        links.listen(0);
        return () -> readTo(ends.get());
    }

    private void readTo(Map<TopicPartition, Long> ends) {
        long deadline = System.nanoTime() + MILLISECONDS.toNanos(Topics.PATIENCE_MS);
        readFetched();
        Map<TopicPartition, Place> behind =
                Maps.filterEntries(places, each -> each.getValue().offset < ends.getOrDefault(each.getKey(), 0L));
        for (boolean moving = true; !behind.isEmpty(); moving = readFetched()) {
            if (System.nanoTime() - deadline > 0) {
                throw links.backOff("The keys of " + behind.keySet()
                        + " are not all read. All records wait for those, until --partitions has been given once");
            }
            links.listen(moving ? 0 : FOLLOWERS_PAUSE_MS);
            Map<TopicPartition, Place> from = Map.copyOf(behind);
            links.askAll(
                    leaders.byLeader(from::containsKey),
                    any -> true,
                    this::toFetch,
                    (terms, answer) -> takeRecords(from, terms, answer));
        }
    }

    private FetchRequest.Builder toFetch(Map<TopicPartition, Term> terms) {
        return Batches.toFetch(terms, IsolationLevel.READ_UNCOMMITTED, partition -> {
            Place place = Objects.requireNonNull(places.get(partition));
            return new Batches.Start(place.offset, place.epoch);
        });
    }

    private void takeRecords(
            Map<TopicPartition, Place> from, Map<TopicPartition, Term> terms, AbstractResponse answer) {
        unread.add(new Fetched(from, Batches.byPartition(terms, answer)));
    }

    /** Returns whether it has moved in some partition. */
    private boolean readFetched() {
        Map<TopicPartition, Place> before = Map.copyOf(places);
        for (Fetched fetched : unread) {
            fetched.partitions.forEach((partition, data) -> places.computeIfPresent(
                    partition,
                    (same, place) -> place.equals(fetched.from.get(partition)) ? read(partition, place, data) : place));
        }
        unread.clear();
        return !before.equals(places);
    }

    private Place read(TopicPartition partition, Place from, PartitionData data) {
        if (FetchResponse.isDivergingEpoch(data)) {
            return new Place(from.keys, data.divergingEpoch().endOffset(), Optional.empty());
        }
        if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
            long oldest =
                    topics.offsets(Set.of(partition), OffsetSpec.earliest()).getOrDefault(partition, 0L);
            return new Place(from.keys, oldest, Optional.empty());
        }
        Place place = from;
        for (var batch : FetchResponse.recordsOrFail(data).batches()) {
            try (var records = batch.streamingIterator(buffers)) {
                while (!batch.isControlBatch() && records.hasNext()) {
                    check(partition, from, records.next());
                }
            }
            place = new Place(
                    from.keys,
                    batch.nextOffset(),
                    Optional.of(batch.partitionLeaderEpoch()).filter(epoch -> epoch >= 0));
        }
        return place;
    }

    private static void check(TopicPartition partition, Place from, Record record) {
        var plain = new ConsumerRecord<>(
                partition.topic(),
                partition.partition(),
                record.offset(),
                Utils.toNullableArray(record.key()),
                Utils.toNullableArray(record.value()));
        if (record.offset() >= from.offset && !from.keys.explain(plain)) {
            throw new Widths.Outgrown(partition.topic());
        }
    }
}
