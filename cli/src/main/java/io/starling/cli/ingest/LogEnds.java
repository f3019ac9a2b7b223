package io.starling.cli.ingest;

import com.google.common.collect.Sets;
import io.starling.cli.ingest.Leaders.Term;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Asks where the leaders' logs end. That counts the records that a consumer cannot have yet, since they wait for a
 * follower or behind an open transaction. One thread uses it.
 */
final class LogEnds {
    /** Asks now, and throws a {@code RetriableException} unless all of these get an answer. */
    interface Source {
        Map<TopicPartition, Long> of(Set<TopicPartition> partitions);
    }

    private final BrokerLinks links;
    private final Leaders leaders;

    LogEnds(BrokerLinks links, Leaders leaders) {
        this.links = links;
        this.leaders = leaders;
    }

    /** Asks for all partitions, and tells the lag of each answer when the links hear it. */
    void askFor(Lag lag) {
        long askedNanos = System.nanoTime();
        leaders.byLeader(any -> true)
                .forEach((leader, terms) -> links.ask(
                        leader,
                        toQuestion(terms),
                        answer -> lag.onEnds(toEnds(answer), askedNanos, System.nanoTime())));
    }

    /** A producer with {@code acks=1} has its records confirmed up to these, before a follower has them. */
    Map<TopicPartition, Long> now(Set<TopicPartition> partitions) {
        return begin(partitions).get();
    }

    /** The same, but the caller may ask other questions before it takes the answer. */
    Supplier<Map<TopicPartition, Long>> begin(Set<TopicPartition> partitions) {
        Map<TopicPartition, Long> ends = new HashMap<>();
        Consumer<AbstractResponse> take =
                answer -> toEnds(answer).forEach((partition, end) -> ends.putIfAbsent(partition, end.offset()));
        leaders.byLeader(partitions::contains).forEach((leader, terms) -> links.ask(leader, toQuestion(terms), take));
        links.listen(0);
        return () -> {
            Set<TopicPartition> lacking = Sets.difference(partitions, ends.keySet());
            if (!lacking.isEmpty()) {
                links.askAll(
                        leaders.byLeader(lacking::contains),
                        any -> true,
                        LogEnds::toQuestion,
                        (terms, answer) -> take.accept(answer));
            }
            if (!lacking.isEmpty()) {
                throw links.backOff("The leaders of " + lacking + " do not say where their logs end");
            }
            return Map.copyOf(ends);
        };
    }

    /**
     * A consumer's id would get the end of what all in-sync replicas have. This one needs no other right. A follower would
     * answer it too, which the epoch rules out.
     */
    private static ListOffsetsRequest.Builder toQuestion(Map<TopicPartition, Term> terms) {
        Map<TopicPartition, ListOffsetsPartition> wanted = new HashMap<>();
        terms.forEach((partition, term) -> wanted.put(
                partition,
                new ListOffsetsPartition()
                        .setPartitionIndex(partition.partition())
                        .setCurrentLeaderEpoch(term.epoch())
                        .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP)));
        return ListOffsetsRequest.Builder.forReplica(
                        ApiKeys.LIST_OFFSETS.latestVersion(false), ListOffsetsRequest.DEBUGGING_REPLICA_ID)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(wanted))
                .setTimeoutMs(Topics.PATIENCE_MS);
    }

    private static Map<TopicPartition, ListOffsetsResultInfo> toEnds(AbstractResponse answer) {
        Map<TopicPartition, ListOffsetsResultInfo> ends = new HashMap<>();
        for (var topic : ((ListOffsetsResponse) answer).topics()) {
            for (var each : topic.partitions()) {
                if (each.errorCode() == Errors.NONE.code()) {
                    ends.put(
                            new TopicPartition(topic.name(), each.partitionIndex()),
                            new ListOffsetsResultInfo(
                                    each.offset(),
                                    -1,
                                    Optional.of(each.leaderEpoch()).filter(epoch -> epoch >= 0)));
                }
            }
        }
        return ends;
    }
}
