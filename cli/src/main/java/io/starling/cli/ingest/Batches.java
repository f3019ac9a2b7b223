package io.starling.cli.ingest;

import io.starling.cli.ingest.Leaders.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/** Reads the logs as they are stored, with the markers and aborted records that a consumer hides. One thread uses it. */
class Batches {
    private static final int BYTES_A_PARTITION = 1 << 20;
    private static final int BYTES_A_BROKER = 8 << 20;

    /** A broker answers a fetch over the quota with nothing, and the link waits until it may ask again. */
    private static final int MOST_TRIES = 4;

    /** It is hidden from a consumer if it was aborted or is a marker, which ends a transaction. */
    record Batch(long first, long last, boolean hidden, boolean marker) {}

    /** @param epoch the leader's epoch of the batch before it */
    record Start(long offset, Optional<Integer> epoch) {}

    private final BrokerLinks links;
    private final Leaders leaders;
    private final IsolationLevel isolation;

    Batches(BrokerLinks links, Leaders leaders, IsolationLevel isolation) {
        this.isolation = isolation;
        this.links = links;
        this.leaders = leaders;
    }

    /**
     * For at least one of these partitions, the first batches that end at or after its offset.
     *
     * @throws TimeoutException if the brokers give none
     */
    Map<TopicPartition, List<Batch>> from(Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, List<Batch>> found = new HashMap<>();
        var throttled = new AtomicBoolean(true);
        for (int tries = 0; tries < MOST_TRIES && found.isEmpty() && throttled.getAndSet(false); tries++) {
            links.askAll(
                    leaders.byLeader(offsets::containsKey),
                    any -> true,
                    terms -> toFetch(
                            terms, isolation, each -> new Start(offsets.getOrDefault(each, 0L), Optional.empty())),
                    (terms, answer) -> {
                        take(terms, answer, found);
                        throttled.compareAndSet(false, answer.throttleTimeMs() > 0);
                    });
        }
        if (found.isEmpty()) {
            throw links.backOff("They do not say why " + offsets.keySet() + " lack some offsets");
        }
        return Map.copyOf(found);
    }

    static FetchRequest.Builder toFetch(
            Map<TopicPartition, Term> terms, IsolationLevel isolation, Function<TopicPartition, Start> starts) {
        Map<TopicPartition, FetchRequest.PartitionData> wanted = new HashMap<>();
        terms.forEach((partition, term) -> {
            Start start = starts.apply(partition);
            wanted.put(
                    partition,
                    new FetchRequest.PartitionData(
                            term.topicId(), start.offset, -1, BYTES_A_PARTITION, Optional.empty(), start.epoch));
        });
        // Versions after 12 name a topic only by its id, which old brokers do not give.
        boolean haveIds = wanted.values().stream().noneMatch(each -> each.topicId.equals(Uuid.ZERO_UUID));
        return FetchRequest.Builder.forConsumer(haveIds ? ApiKeys.FETCH.latestVersion(false) : 12, 0, 1, wanted)
                .isolationLevel(isolation)
                .setMaxBytes(BYTES_A_BROKER);
    }

    private static void take(
            Map<TopicPartition, Term> terms, AbstractResponse answer, Map<TopicPartition, List<Batch>> found) {
        byPartition(terms, answer).forEach((partition, data) -> {
            List<Batch> batches = toBatches(data);
            if (!batches.isEmpty()) {
                found.put(partition, batches);
            }
        });
    }

    static Map<TopicPartition, FetchResponseData.PartitionData> byPartition(
            Map<TopicPartition, Term> terms, AbstractResponse answer) {
        Map<TopicPartition, FetchResponseData.PartitionData> found = new HashMap<>();
        Map<Uuid, String> names = new HashMap<>();
        terms.forEach((partition, term) -> names.put(term.topicId(), partition.topic()));
        for (var topic : ((FetchResponse) answer).data().responses()) {
            String name = topic.topic().isEmpty() ? names.get(topic.topicId()) : topic.topic();
            for (var partition : topic.partitions()) {
                found.put(new TopicPartition(name, partition.partitionIndex()), partition);
            }
        }
        return found;
    }

    /** The broker names where each aborted transaction begins. It ends at its producer's next marker. */
    static List<Batch> toBatches(FetchResponseData.PartitionData partition) {
        var coming = new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
        coming.addAll(Objects.requireNonNullElse(partition.abortedTransactions(), List.of()));
        Set<Long> aborting = new HashSet<>();
        List<Batch> batches = new ArrayList<>();
        for (var batch : FetchResponse.recordsOrFail(partition).batches()) {
            while (!coming.isEmpty() && coming.element().firstOffset() <= batch.lastOffset()) {
                aborting.add(coming.remove().producerId());
            }
            boolean marker = batch.isControlBatch();
            boolean aborted = batch.isTransactional() && aborting.contains(batch.producerId());
            batches.add(new Batch(batch.baseOffset(), batch.lastOffset(), marker || aborted, marker));
            if (marker) {
                aborting.remove(batch.producerId());
            }
        }
        return batches;
    }
}
