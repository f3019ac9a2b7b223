package io.starling.cluster.env;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A line for each key, such as a space. The lines take turns, however long they are, and each keeps its order. */
public final class FairQueue<K, T> {
    /** The line whose turn it is comes first. None is empty. */
    private final Map<K, ArrayDeque<T>> lines = new LinkedHashMap<>();

    public boolean isEmpty() {
        return lines.isEmpty();
    }

    public void add(K key, T item) {
        lines.computeIfAbsent(key, unused -> new ArrayDeque<>()).add(item);
    }

    public @Nullable T poll() {
        if (lines.isEmpty()) {
            return null;
        }
        K key = lines.keySet().iterator().next();
        ArrayDeque<T> line = lines.values().iterator().next();
        T item = line.remove();
        if (line.isEmpty() || lines.size() > 1) {
            lines.remove(key);
        }
        if (!line.isEmpty()) {
            lines.put(key, line);
        }
        return item;
    }

    public void removeIf(Predicate<T> unwanted) {
        lines.values().forEach(line -> line.removeIf(unwanted));
        lines.values().removeIf(ArrayDeque::isEmpty);
    }
}
