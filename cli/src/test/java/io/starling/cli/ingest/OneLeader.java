package io.starling.cli.ingest;

import io.starling.cli.ingest.Leaders.Term;
import io.starling.cli.ingest.Leaders.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** A broker that leads all of one topic, and answers at once. A fetch gets one record of each partition. */
final class OneLeader extends BrokerLinks {
    private static final Node NODE = new Node(1, "leader", 9092);

    final Leaders leaders = new Leaders(new Lag());
    final Set<TopicPartition> offline = new HashSet<>();

    /** By partition, for how many more fetches its followers lack all its records. */
    final Map<TopicPartition, Integer> unreplicated = new HashMap<>();

    private final Map<TopicPartition, List<SimpleRecord>> logs = new HashMap<>();

    OneLeader(Set<TopicPartition> partitions) {
        super(Map.of("bootstrap.servers", "unused:9092"));
        Map<TopicPartition, Term> terms = new HashMap<>();
        for (TopicPartition partition : partitions) {
            logs.put(partition, new ArrayList<>());
            terms.put(partition, new Term(Uuid.ONE_UUID, 0, NODE.id(), List.of(NODE.id())));
        }
        leaders.onView(new View(NODE, List.of(NODE), terms, 0));
        leaders.compare(0);
    }

    ConsumerRecord<byte[], byte[]> append(TopicPartition partition, byte[] key, byte[] value) {
        List<SimpleRecord> log = logs.get(partition);
        log.add(new SimpleRecord(key, value));
        return new ConsumerRecord<>(partition.topic(), partition.partition(), log.size() - 1, key, value);
    }

    @Override
    boolean ask(Node broker, AbstractRequest.Builder<?> question, Consumer<AbstractResponse> onAnswer) {
        AbstractRequest built = question.build();
        onAnswer.accept(built instanceof FetchRequest fetch ? toRecords(fetch) : toEnds((ListOffsetsRequest) built));
        return true;
    }

    private FetchResponse toRecords(FetchRequest fetch) {
        var topic = new FetchResponseData.FetchableTopicResponse().setTopicId(Uuid.ONE_UUID);
        fetch.fetchData(Map.of(Uuid.ONE_UUID, "fixes")).forEach((partition, from) -> {
            List<SimpleRecord> log = logs.get(partition.topicPartition());
            var data = new FetchResponseData.PartitionData().setPartitionIndex(partition.partition());
            if (from.fetchOffset > log.size()) {
                data.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
            } else if (unreplicated.merge(partition.topicPartition(), -1, Integer::sum) < 0
                    && from.fetchOffset < log.size()) {
                data.setRecords(
                        MemoryRecords.withRecords(from.fetchOffset, Compression.NONE, log.get((int) from.fetchOffset)));
            }
            topic.partitions().add(data);
        });
        return FetchResponse.of(new FetchResponseData().setResponses(List.of(topic)));
    }

    private ListOffsetsResponse toEnds(ListOffsetsRequest question) {
        boolean ofConsumer = question.replicaId() == ListOffsetsRequest.CONSUMER_REPLICA_ID;
        var topic = new ListOffsetsResponseData.ListOffsetsTopicResponse().setName("fixes");
        logs.forEach((partition, log) -> topic.partitions()
                .add(new ListOffsetsResponseData.ListOffsetsPartitionResponse()
                        .setPartitionIndex(partition.partition())
                        .setErrorCode((offline.contains(partition) ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE).code())
                        .setOffset(ofConsumer && unreplicated.getOrDefault(partition, 0) > 0 ? 0 : log.size())));
        return new ListOffsetsResponse(new ListOffsetsResponseData().setTopics(List.of(topic)));
    }
}
