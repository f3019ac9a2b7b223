package io.starling.server.api.json;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.List;
import java.util.stream.Collectors;

/** The fields that one kind of JSON object may have. A set of them is a long with a bit for each. */
final class FieldNames {
    private final List<String> names;
    private final Object2LongOpenHashMap<String> bits = new Object2LongOpenHashMap<>(4, 0.25f);

    FieldNames(String... names) {
        checkArgument(names.length <= Long.SIZE, "A set has no bits for %s names", names.length);
        this.names = List.of(names);
        for (int i = 0; i < names.length; i++) {
            bits.put(names[i], 1L << i);
        }
    }

    /** Returns 0 for an unknown name. */
    long bit(String name) {
        return bits.getLong(name);
    }

    long setOf(String... some) {
        long set = 0;
        for (String name : some) {
            set |= bit(name);
        }
        return set;
    }

    String describe(long set) {
        return names.stream().filter(name -> (set & bit(name)) != 0).collect(Collectors.joining(", "));
    }
}
