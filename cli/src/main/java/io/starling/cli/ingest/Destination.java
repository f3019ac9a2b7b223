package io.starling.cli.ingest;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Space;
import io.starling.client.ClientOptions;
import io.starling.model.SpaceRules;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** The space into which a group reads. Its commits name it, since they say nothing of what any other space has got. */
public record Destination(String cluster, String space, long made) {
    private static final String LABEL = " into:";
    private static final Pattern NAMED = Pattern.compile(LABEL + "(\\S+)");

    /** An empty name stands for the token's space. */
    public static Destination of(ClusterStatus status, String name) {
        String usual = status.getSpacesCount() == 1 ? status.getSpaces(0).getName() : SpaceRules.DEFAULT;
        String space = name.isEmpty() ? usual : name;
        long made = status.getSpacesList().stream()
                .filter(each -> each.getName().equals(space))
                .mapToLong(Space::getMade)
                .findAny()
                .orElse(0);
        return new Destination(status.getClusterId(), space, made);
    }

    /** A client with these options reaches no other. */
    public ClientOptions bind(ClientOptions options) {
        return options.clusterId(cluster).spaceMade(made);
    }

    private String text() {
        return cluster + "/" + space + "@" + made;
    }

    String inWords() {
        return LABEL + text();
    }

    /** An offset that an operator has set names none, and holds for whoever reads on. */
    boolean isForeign(OffsetAndMetadata commit) {
        return !namedIn(commit).equals(text());
    }

    Gap refusal(TopicPartition partition, OffsetAndMetadata foreign) {
        return new Gap(("The group has read %s into %s, so this space, %s, lacks those records."
                        + " Give each cluster and space a --group of its own. If this one has taken the other's place,"
                        + " as from a backup, set the group back to that time with"
                        + " `kafka-consumer-groups.sh --reset-offsets --to-datetime`.")
                .formatted(partition, namedIn(foreign), text()));
    }

    private String namedIn(OffsetAndMetadata commit) {
        Matcher named = NAMED.matcher(commit.metadata());
        return named.find() ? named.group(1) : text();
    }
}
