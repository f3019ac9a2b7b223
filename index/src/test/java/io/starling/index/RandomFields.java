package io.starling.index;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Query;
import io.starling.api.v1.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds fields to reports and ranges to queries. Values often equal a bound, or miss it by the least possible step. */
final class RandomFields {
    private static final List<String> NAMES = List.of("battery", "battery", "seats", "common-0", "é".repeat(32));

    private final Random random;
    private final Map<Filter, List<Range>> usualRanges = new HashMap<>();

    RandomFields(long seed) {
        random = new Random(seed);
    }

    /** Some become a change of nothing but the fields. */
    Report addTo(Report report, @Nullable Report old) {
        Map<String, Double> fields = new TreeMap<>(old == null || random.nextInt(10) == 0 ? Map.of() : old.fields());
        for (int count = random.nextInt(fields.isEmpty() ? 8 : 3); count > 0; count--) {
            fields.put(name(), value());
        }
        return (old != null && random.nextInt(3) == 0 ? old : report).withFields(fields);
    }

    Query addTo(Query query) {
        Query.Builder with = query.toBuilder();
        with.getFilterBuilder()
                .addAllWhere(
                        random.nextBoolean()
                                ? ranges()
                                : usualRanges.computeIfAbsent(query.getFilter(), filter -> ranges()));
        random.ints(random.nextInt(3), 1, 4).forEach(with::addIncludeValue);
        return with.build();
    }

    private List<Range> ranges() {
        return Stream.generate(this::name)
                .limit(random.nextInt(3))
                .distinct()
                .map(this::range)
                .toList();
    }

    private Range range(String name) {
        double one = value();
        double other = random.nextBoolean() ? one : value();
        var range =
                Range.newBuilder().setField(name).setMin(Math.min(one, other)).setMax(Math.max(one, other));
        return switch (random.nextInt(8)) {
            case 0 -> range.clearMin().clearMax().build();
            case 1, 2 -> range.clearMin().build();
            case 3, 4 -> range.clearMax().build();
            default -> range.build();
        };
    }

    private String name() {
        return NAMES.get(random.nextInt(NAMES.size()));
    }

    private double value() {
        double value = random.nextInt(-4, 16) / 10.0;
        return switch (random.nextInt(12)) {
            case 0 -> Math.nextUp(value);
            case 1 -> Math.nextDown(value);
            case 2 -> value * 1e300;
            default -> value;
        };
    }
}
