package io.starling.cluster.manager.members;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Heartbeat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds which resource of which node is full. */
public final class Shortages {
    public static final List<String> RESOURCES = List.of("link", "disk", "cpu");

    private static final double FULL_THREAD = 0.9;

    private final Map<String, Set<String>> byNode = new TreeMap<>();

    public Shortages(List<Contact> answering) {
        Map<String, Heartbeat> beats = new TreeMap<>();
        answering.forEach(contact -> beats.put(Configuration.name(contact.node()), contact.beat()));
        Set<Links.Link> full = new HashSet<>();
        beats.forEach((node, beat) -> {
            note(node, "disk", beat.getLedger().getDiskSaturated());
            note(node, "cpu", lacksCpu(beat));
            // Messages also wait for a peer that is paused or short of CPU.
            beat.getVitals().getBackloggedList().stream()
                    .filter(peer -> beats.containsKey(peer) && !lacksCpu(beats.get(peer)) && !lacksCpu(beat))
                    .forEach(peer -> full.add(Links.Link.between(node, peer)));
        });
        // A sender cannot tell which end is narrow. It is the one that more of the waiting has in common.
        Map<String, Integer> counts = new HashMap<>();
        full.forEach(link -> List.of(link.one(), link.other()).forEach(end -> counts.merge(end, 1, Integer::sum)));
        for (Links.Link link : full) {
            int lead = counts.getOrDefault(link.one(), 0) - counts.getOrDefault(link.other(), 0);
            note(link.one(), "link", lead >= 0);
            note(link.other(), "link", lead <= 0);
        }
    }

    public List<String> of(String node) {
        return RESOURCES.stream()
                .filter(byNode.getOrDefault(node, Set.of())::contains)
                .toList();
    }

    /** The nodes that are short of the resource. */
    public List<String> nodes(String resource) {
        return byNode.keySet().stream()
                .filter(node -> of(node).contains(resource))
                .toList();
    }

    /** As far as the node itself can tell. To wait for a single peer says more about that one. */
    public static boolean hasFullLink(Heartbeat beat) {
        return beat.getVitals().getBackloggedCount() > 1 && !lacksCpu(beat);
    }

    private static boolean lacksCpu(Heartbeat beat) {
        return beat.getVitals().getLateNanos() >= Health.LATE_NANOS
                || Math.max(beat.getLedger().getBusy(), beat.getHost().getBusy()) > FULL_THREAD;
    }

    private void note(String node, String resource, boolean isShort) {
        if (isShort) {
            byNode.computeIfAbsent(node, unused -> new HashSet<>()).add(resource);
        }
    }
}
