package io.starling.cli.ingest;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/**
 * Asks the brokers what a consumer cannot tell. Any thread may call. A call that gets no answer throws a
 * {@code RetriableException}.
 */
class Topics implements AutoCloseable {
    /** Each has connections of its own. */
    interface Source {
        Topics open() throws IOException;
    }

    static final int PATIENCE_MS = 3_000;

    /** The topics that exist. A topic that is deleted and made again gets another id. */
    record Layout(Map<String, String> ids, Set<TopicPartition> partitions) {
        int width(String topic) {
            return (int) partitions.stream()
                    .filter(each -> each.topic().equals(topic))
                    .count();
        }

        /** An offset that was committed by another program names no id. */
        static boolean namesItsTopic(OffsetAndMetadata offset) {
            return offset.metadata().startsWith(ID_PREFIX);
        }

        boolean isOfAnotherTopic(TopicPartition partition, OffsetAndMetadata offset) {
            return isOfAnotherTopic(ids.getOrDefault(partition.topic(), ID_PREFIX + " "), offset);
        }

        static boolean isOfAnotherTopic(String id, OffsetAndMetadata offset) {
            return namesItsTopic(offset) && !offset.metadata().startsWith(id);
        }

        static String toId(Uuid topicId) {
            return ID_PREFIX + topicId;
        }
    }

    private static final String ID_PREFIX = "topic-id:";

    private final Admin admin;
    private final List<String> names;
    private final String group;
    private final IsolationLevel isolation;

    Topics(Admin admin, List<String> names, String group, IsolationLevel isolation) {
        this.admin = admin;
        this.names = names;
        this.group = group;
        this.isolation = isolation;
    }

    Layout layout() {
        var layout = new Layout(new HashMap<>(), new HashSet<>());
        var options = new DescribeTopicsOptions().timeoutMs(PATIENCE_MS);
        admin.describeTopics(names, options).topicNameValues().forEach((name, answer) -> {
            try {
                TopicDescription topic = await(answer);
                if (Uuid.ZERO_UUID.equals(topic.topicId())) {
                    throw new UnsupportedVersionException("The brokers give the topic " + name
                            + " no id, so its records could be skipped unseen if it is made again. They need Kafka 2.8"
                            + " or later, and an inter.broker.protocol.version of 2.8 or later");
                }
                layout.ids.put(name, Layout.toId(topic.topicId()));
                topic.partitions().forEach(each -> layout.partitions.add(new TopicPartition(name, each.partition())));
            } catch (UnknownTopicOrPartitionException deleted) {
                // It may be made again.
            }
        });
        return layout;
    }

    Map<TopicPartition, Long> offsets(Set<TopicPartition> partitions, OffsetSpec which) {
        return new HashMap<>(Maps.transformValues(list(partitions, which, isolation), ListOffsetsResultInfo::offset));
    }

    /** Each has the epoch of the present leader. */
    Map<TopicPartition, ListOffsetsResultInfo> ends(Set<TopicPartition> partitions) {
        return partitions.isEmpty() ? Map.of() : list(partitions, OffsetSpec.latest(), isolation);
    }

    private Map<TopicPartition, ListOffsetsResultInfo> list(
            Set<TopicPartition> partitions, OffsetSpec which, IsolationLevel level) {
        Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
        partitions.forEach(partition -> asked.put(partition, which));
        return await(admin.listOffsets(asked, new ListOffsetsOptions(level).timeoutMs(PATIENCE_MS))
                .all());
    }

    Collection<Node> brokers() {
        return await(admin.describeCluster(new DescribeClusterOptions().timeoutMs(PATIENCE_MS))
                .nodes());
    }

    /** Waits for as long as Kafka's clients do by default, so that it outlasts a silent broker. So does the next. */
    String clusterId() {
        return await(admin.describeCluster().clusterId());
    }

    int brokerCount() {
        return await(admin.describeCluster().nodes()).size();
    }

    /** The group's offsets, of which some may be null. */
    Map<TopicPartition, OffsetAndMetadata> committed() {
        return await(admin.listConsumerGroupOffsets(group, new ListConsumerGroupOffsetsOptions().timeoutMs(PATIENCE_MS))
                .partitionsToOffsetAndMetadata());
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private static <T> T await(Future<T> answer) {
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(answer));
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof KafkaException cause ? cause : new KafkaException(failure.getCause());
        }
    }
}
