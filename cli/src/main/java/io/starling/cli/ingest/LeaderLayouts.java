package io.starling.cli.ingest;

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

/** Asks the leaders themselves what partitions their topics have, in one round trip. One thread uses it. */
record LeaderLayouts(BrokerLinks links, Leaders leaders) implements GrowthCheck.Witnesses {
    @Override
    public List<Layout> layoutsAt(Set<TopicPartition> partitions) {
        Map<Node, Map<TopicPartition, Term>> led = leaders.byLeader(partitions::contains);
        Set<TopicPartition> unanswered = new HashSet<>(partitions);
        List<Layout> layouts = new ArrayList<>();
        links.askAll(led, LeaderLayouts::toQuestion, (terms, answer) -> {
            Layout layout = toLayout((MetadataResponse) answer);
            layouts.add(layout);
            terms.keySet().stream().filter(layout.partitions()::contains).forEach(unanswered::remove);
        });
        if (!unanswered.isEmpty()) {
            throw links.backOff("The leaders of " + unanswered + " do not say whether partitions were added");
        }
        return layouts;
    }

    private static MetadataRequest.Builder toQuestion(Map<TopicPartition, Term> terms) {
        return new MetadataRequest.Builder(
                terms.keySet().stream().map(TopicPartition::topic).distinct().toList(), false);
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
