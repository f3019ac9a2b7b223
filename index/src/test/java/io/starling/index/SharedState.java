package io.starling.index;

import com.google.protobuf.ByteString;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Hashes all that an index can reach, field by field, but for what the threads of a shared settle may change. */
final class SharedState {
    /** A desk's own things, the queries and their rows, and those that are made for several threads. */
    private static final Set<String> UNSHARED = Set.of(
            "Allowance",
            "Desks",
            "Desk",
            "Settlement",
            "Effort",
            "NearestQuery",
            "AreaQuery",
            "QueryRows",
            "Tickets",
            "SharedTrees",
            "Charts",
            "RecentSnaps",
            "Pile");

    private static final Set<String> UNSHARED_FIELDS = Set.of("Matcher.held");

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = new ArrayList<>();
            for (Class<?> each = type; !isOfTheJdk(each); each = each.getSuperclass()) {
                Arrays.stream(each.getDeclaredFields())
                        .filter(field -> !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
                        .forEach(fields::add);
            }
            return fields;
        }
    };

    private final Map<String, Long> hashes = new HashMap<>();
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    private SharedState() {}

    static Map<String, Long> of(RegionIndex index) {
        var state = new SharedState();
        state.visit("index", index);
        return state.hashes;
    }

    private static boolean isOfTheJdk(Class<?> type) {
        return type.getName().startsWith("java.");
    }

    private void visit(String name, Object value) {
        if (value == null || UNSHARED.contains(value.getClass().getSimpleName()) || UNSHARED_FIELDS.contains(name)) {
            return;
        }
        Class<?> type = value.getClass();
        if (value instanceof Number || value instanceof Boolean || value instanceof ByteString) {
            add(name, value.hashCode());
        } else if (!seen.add(value) || type.isSynthetic()) {
            return;
        } else if (value instanceof Object[] array) {
            Arrays.stream(array).forEach(each -> visit(name, each));
        } else if (type.isArray()) {
            add(name, Arrays.deepHashCode(new Object[] {value}));
        } else if (!isOfTheJdk(type)) {
            visitFields(name, value);
        } else if (value instanceof Map<?, ?> map) {
            map.values().forEach(each -> visit(name, each));
        } else if (value instanceof Iterable<?> items) {
            items.forEach(each -> visit(name, each));
        } else {
            add(name, value.hashCode());
        }
    }

    private void visitFields(String name, Object value) {
        boolean ours = value.getClass().getName().startsWith("io.starling.") && !(value instanceof Iterable);
        for (Field field : FIELDS.get(value.getClass())) {
            try {
                visit(ours ? value.getClass().getSimpleName() + "." + field.getName() : name, field.get(value));
            } catch (IllegalAccessException e) {
                throw new LinkageError(e.getMessage(), e);
            }
        }
    }

    private void add(String name, long hash) {
        hashes.merge(name, hash, (before, next) -> 31 * before + next);
    }
}
