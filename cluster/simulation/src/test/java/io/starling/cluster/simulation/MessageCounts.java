package io.starling.cluster.simulation;

import static java.util.stream.Collectors.joining;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Envelope;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Counts the messages between nodes by their kind, and the parts that each host is told to start. */
final class MessageCounts {
    private static final int SHOWN = 10;

    private final Map<String, Integer> counts = new HashMap<>();

    private final Map<String, Integer> starts = new TreeMap<>();

    void add(Address from, Address to, Envelope message) {
        if (!Wire.isRelay(to)) {
            Wire.weigh(message, (cargo, bytes) -> {
                if (cargo == Cargo.QUERIES) {
                    starts.merge(to.node(), 1, Integer::sum);
                }
            });
        }
        if (!from.node().equals(to.node())) {
            counts.merge(kindOf(from, to, message), 1, Integer::sum);
        }
    }

    /** Names the commonest, and starts anew. */
    String take() {
        String text = counts.entrySet().stream()
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                .limit(SHOWN)
                .map(entry -> entry.getValue() + " " + entry.getKey().toLowerCase(Locale.ROOT))
                .collect(joining(", "));
        text += "\n    parts started: " + starts;
        counts.clear();
        starts.clear();
        return text;
    }

    private static String kindOf(Address from, Address to, Envelope message) {
        return switch (message.getBodyCase()) {
            case MEMBER -> message.getMember().getBodyCase().name();
            case FEED -> message.getFeed().getBodyCase().name();
            case REGION -> message.getRegion().getBodyCase().name();
            case BUNDLE ->
                message.getBundle().hasNote()
                        ? "note"
                        : message.getBundle().getPrecedence() != 0
                                ? "prompt bundle"
                                : from.isHost()
                                        ? "from host"
                                        : to.isHost() ? "to host" : Wire.isRelay(to) ? "to relay" : "from relay";
            default -> message.getBodyCase().name();
        };
    }
}
