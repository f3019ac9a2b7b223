package io.starling.cli.ingest;

import io.starling.cli.ingest.Leaders.Term;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.IsolationLevel;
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

    /**
     * A consumer's id would get the end of what all in-sync replicas have. This one needs no other right. A follower would
     * answer it too, which the epoch rules out.
     */
    private static ListOffsetsRequest.Builder toQuestion(Map<TopicPartition, Term> terms) {
        return toEndsOf(
                terms,
                ListOffsetsRequest.Builder.forReplica(
                        ApiKeys.LIST_OFFSETS.latestVersion(false), ListOffsetsRequest.DEBUGGING_REPLICA_ID));
    }

    /** Asks for the offsets after all that Kafka has confirmed to producers. A new leader that is unsure gives none. */
    static ListOffsetsRequest.Builder toConfirmedEnds(Map<TopicPartition, Term> terms) {
        return toEndsOf(terms, ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED));
    }

    private static ListOffsetsRequest.Builder toEndsOf(
            Map<TopicPartition, Term> terms, ListOffsetsRequest.Builder question) {
        Map<TopicPartition, ListOffsetsPartition> wanted = new HashMap<>();
        terms.forEach((partition, term) -> wanted.put(
                partition,
                new ListOffsetsPartition()
                        .setPartitionIndex(partition.partition())
                        .setCurrentLeaderEpoch(term.epoch())
                        .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP)));
        return question.setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(wanted))
                .setTimeoutMs(Topics.PATIENCE_MS);
    }

    static Map<TopicPartition, ListOffsetsResultInfo> toEnds(AbstractResponse answer) {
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
