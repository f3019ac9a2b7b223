package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.cli.ingest.Leaders.Term;
import io.starling.cli.ingest.Leaders.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;

/** Two brokers, of which the second holds nothing of the topic. */
class BrokerLayoutsTest {
    private static final TopicPartition FIXES = new TopicPartition("fixes", 0);
    private static final Node LEADER = new Node(1, "leader", 9092);
    private static final Node OTHER = new Node(2, "other", 9092);

    /** One that has no width here does not answer. */
    private final Map<Node, Integer> knownWidths = new HashMap<>(Map.of(LEADER, 1, OTHER, 1));

    /** The brokers that each one lists, if not both. */
    private final Map<Node, List<Node>> lists = new HashMap<>();

    @Test
    void aGrowthShowsThoughTheLeaderHasNotHeardOfIt() {
        knownWidths.put(OTHER, 2);

        assertThat(askWidths()).containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void aListedBrokerMustAnswerThoughItHoldsNothing() {
        knownWidths.remove(OTHER);
        assertThatThrownBy(this::askWidths)
                .isInstanceOf(RetriableException.class)
                .hasMessageContaining("other:9092");

        lists.put(LEADER, List.of(LEADER));
        assertThat(askWidths()).containsExactly(1);
    }

    @Test
    void theLeaderMustAnswerListedOrNot() {
        knownWidths.remove(LEADER);
        lists.put(OTHER, List.of(OTHER));

        assertThatThrownBy(this::askWidths).isInstanceOf(RetriableException.class);
    }

    @Test
    void aBrokerThatHasLostTheControllerMakesNobodyWaitForTheDead() {
        lists.put(LEADER, List.of(LEADER));
        lists.put(OTHER, List.of(LEADER, OTHER, new Node(3, "dead", 9092)));

        assertThat(askWidths()).containsExactly(1, 1);
    }

    private List<Integer> askWidths() {
        var leaders = new Leaders(new Lag());
        List<Node> brokers = List.of(LEADER, OTHER);
        var term = new Term(Uuid.ONE_UUID, 0, LEADER.id(), List.of(LEADER.id()));
        brokers.forEach(broker -> leaders.onView(new View(broker, brokers, Map.of(FIXES, term), 0)));
        leaders.compare(0);
        try (var links = new ScriptedLinks()) {
            return new BrokerLayouts(links, leaders)
                    .layoutsAt(Set.of(FIXES)).stream()
                            .map(layout -> layout.width(FIXES.topic()))
                            .toList();
        }
    }

    private static MetadataResponse answerWith(int width, List<Node> listed) {
        var data = new MetadataResponseData();
        listed.forEach(each -> data.brokers()
                .add(new MetadataResponseBroker()
                        .setNodeId(each.id())
                        .setHost(each.host())
                        .setPort(each.port())));
        data.topics()
                .add(new MetadataResponseTopic()
                        .setName(FIXES.topic())
                        .setTopicId(Uuid.ONE_UUID)
                        .setPartitions(IntStream.range(0, width)
                                .mapToObj(each -> new MetadataResponsePartition().setPartitionIndex(each))
                                .toList()));
        return new MetadataResponse(data, ApiKeys.METADATA.latestVersion());
    }

    private final class ScriptedLinks extends BrokerLinks {
        ScriptedLinks() {
            super(Map.of("bootstrap.servers", "unused:9092"));
        }

        @Override
        <T> void askAll(
                Map<Node, T> subjects,
                Predicate<Node> needed,
                Function<T, AbstractRequest.Builder<?>> toQuestion,
                BiConsumer<T, AbstractResponse> onAnswer) {
            subjects.forEach((broker, subject) -> {
                if (knownWidths.containsKey(broker)) {
                    onAnswer.accept(
                            subject,
                            answerWith(knownWidths.get(broker), lists.getOrDefault(broker, List.of(LEADER, OTHER))));
                }
            });
        }
    }
}
