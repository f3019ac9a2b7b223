package io.starling.index;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Hashes what a region's groups of queries share, so that a test finds a write to it without having to lose a race. */
final class SharedState {
    /** Those that have a lock, and the groups themselves. */
    private static final Set<String> EXEMPT =
            Set.of("LabelTable.tags", "LabelTable.ranges", "TagLists.lists", "RegionIndex.groups");

    private final IdentityHashMap<Object, Object> seen = new IdentityHashMap<>();

    private SharedState() {}

    static long hashOf(RegionIndex index) {
        try {
            return new SharedState().hash(index);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private long hash(@Nullable Object value) throws IllegalAccessException {
        long hash = 0;
        if (value instanceof Number || value instanceof Boolean) {
            return value.hashCode();
        } else if (value == null || seen.put(value, value) != null) {
            return 0;
        } else if (value instanceof Object[] items) {
            for (Object item : items) {
                hash = 31 * hash + hash(item);
            }
        } else if (value.getClass().isArray()) {
            return Arrays.deepHashCode(new Object[] {value});
        }
        for (Class<?> type = value.getClass(); !type.getModule().isNamed(); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())
                        && !EXEMPT.contains(type.getSimpleName() + "." + field.getName())) {
                    field.setAccessible(true);
                    hash = 31 * hash + hash(field.get(value));
                }
            }
        }
        return hash;
    }
}
