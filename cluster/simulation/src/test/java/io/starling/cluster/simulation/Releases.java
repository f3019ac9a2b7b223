package io.starling.cluster.simulation;

import io.starling.cluster.env.Level;
import java.util.HashMap;
import java.util.Map;

/** Gives starting nodes their levels. All run this code, so an earlier release is this one without its newest level. */
final class Releases {
    private final Map<String, Integer> folders = new HashMap<>();
    private final int first;

    /** The newest level of each node that starts from now on. */
    int installed;

    Releases(int first) {
        this.first = first;
        installed = first;
    }

    /** The highest level that any node has had. */
    int reached() {
        return folders.values().stream().reduce(first, Math::max);
    }

    Level levelFor(String node) {
        return new Level("", installed, folders.getOrDefault(node, first), level -> folders.put(node, level));
    }
}
