package io.starling.cli.ingest;

import com.google.common.collect.Maps;
import io.starling.cli.ingest.Leaders.Term;
import io.starling.cli.ingest.Topics.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Asks all brokers what partitions the topics have, in one round trip. A producer may have heard of a growth from any of
 * them, before its record's leader has. Only the leaders must answer. One thread uses it.
 */
record BrokerLayouts(BrokerLinks links, Leaders leaders) implements GrowthCheck.Witnesses {
    @Override
    public List<Layout> layoutsAt(Set<TopicPartition> partitions) {
        Map<Node, Map<TopicPartition, Term>> led = leaders.byLeader(partitions::contains);
        Map<Node, Set<TopicPartition>> asked = new HashMap<>(Maps.toMap(leaders.answering(), any -> Set.of()));
        led.forEach((leader, terms) -> asked.put(leader, terms.keySet()));
        List<String> topics =
                partitions.stream().map(TopicPartition::topic).distinct().toList();
        Set<TopicPartition> unanswered = new HashSet<>(partitions);
        List<Layout> layouts = new ArrayList<>();
        links.askAll(asked, led::containsKey, any -> new MetadataRequest.Builder(topics, false), (own, answer) -> {
            Layout layout = toLayout((MetadataResponse) answer);
            layouts.add(layout);
            own.stream().filter(layout.partitions()::contains).forEach(unanswered::remove);
        });
        if (!unanswered.isEmpty()) {
            throw links.backOff("The leaders of " + unanswered + " do not say whether partitions were added");
        }
        return layouts;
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
