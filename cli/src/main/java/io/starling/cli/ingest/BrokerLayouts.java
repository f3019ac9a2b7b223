package io.starling.cli.ingest;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.starling.cli.ingest.Leaders.Term;
import io.starling.cli.ingest.Topics.Layout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;

/**
 * Asks all brokers what partitions the topics have, in one round trip. A producer may have heard of a growth from any of
 * them, before the others have. So all that Kafka lists must answer. One thread uses it.
 */
record BrokerLayouts(BrokerLinks links, Leaders leaders) implements GrowthCheck.Witnesses {
    @Override
    public List<Layout> layoutsAt(Set<TopicPartition> partitions) {
        Map<Node, Map<TopicPartition, Term>> led = leaders.byLeader(partitions::contains);
        Map<Integer, Node> brokers = new HashMap<>();
        Iterables.concat(leaders.brokers(), leaders.answering()).forEach(each -> brokers.put(each.id(), each));
        List<String> topics =
                partitions.stream().map(TopicPartition::topic).distinct().toList();
        Map<Integer, MetadataResponse> answers = new HashMap<>();
        links.askAll(
                Maps.toMap(brokers.values(), Node::id),
                led::containsKey,
                any -> new MetadataRequest.Builder(topics, false),
                (id, answer) -> answers.put(id, (MetadataResponse) answer));
        Map<Integer, Layout> layouts = new HashMap<>(Maps.transformValues(answers, BrokerLayouts::toLayout));
        Set<TopicPartition> unanswered = new HashSet<>(partitions);
        led.forEach((leader, terms) -> {
            Layout layout = layouts.get(leader.id());
            unanswered.removeIf(each -> layout != null
                    && terms.containsKey(each)
                    && layout.partitions().contains(each));
        });
        if (!unanswered.isEmpty()) {
            throw links.backOff("The leaders of " + unanswered + " do not say whether partitions were added");
        }
        List<String> silent = listedIn(answers)
                .filter(broker -> !answers.containsKey(broker.id()))
                .map(broker -> Utils.formatAddress(broker.host(), broker.port()))
                .distinct()
                .toList();
        if (!silent.isEmpty()) {
            throw links.backOff("Kafka lists the brokers " + silent
                    + ", which do not say whether partitions were added. Each listed one must be reachable");
        }
        return List.copyOf(layouts.values());
    }

    /** A broker that another no longer lists has lost the controller, and would list the dead for ever. */
    private static Stream<Node> listedIn(Map<Integer, MetadataResponse> answers) {
        return answers.entrySet().stream()
                .filter(own -> answers.values().stream()
                        .allMatch(other -> other.brokersById().containsKey(own.getKey())))
                .flatMap(own -> own.getValue().brokers().stream());
    }

    private static Layout toLayout(MetadataResponse answer) {
        var layout = new Layout(new HashMap<>(), new HashSet<>());
        for (var topic : answer.topicMetadata()) {
            layout.ids().put(topic.topic(), Layout.toId(topic.topicId()));
            topic.partitionMetadata().forEach(each -> layout.partitions().add(each.topicPartition));
        }
        return layout;
    }
}
