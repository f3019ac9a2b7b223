package io.starling.cluster.simulation;

import io.starling.api.v1.FieldValues;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Query;
import io.starling.api.v1.Range;
import io.starling.api.v1.Write;
import io.starling.model.WriteRules;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Adds fields to writes and ranges to filters. It has dice of its own, so all other draws stay as they are. */
public final class FieldInputs {
    /** Adds nothing. */
    public static final FieldInputs NONE = new FieldInputs(0, 0);

    /** UTF-16 and UTF-8 order the last two differently. */
    private static final List<String> NAMES =
            List.of("battery", "battery", "battery", "free", "\uFF21", "\uD83D\uDE95");

    private static final List<Double> VALUES = List.of(-1e300, -1.0, 0.0, 0.3, 0.1 + 0.2, 4.72, 41.0, 1.8e12);

    private final SplittableRandom random;
    private final double share;

    public FieldInputs(long seed) {
        this(seed, 0.5);
    }

    private FieldInputs(long seed, double share) {
        random = new SplittableRandom(seed);
        this.share = share;
    }

    /** A holder's release or renewal would need a key of its own with fields, so it gets none. */
    public Write addTo(Write write) {
        Write.Builder with = write.toBuilder();
        if (write.getOp() == Write.Op.UPDATE && sometimes()) {
            FieldValues.Builder fields = with.getFieldsBuilder();
            names(5).forEach(name -> fields.putValues(name, pick(VALUES)));
        } else if (write.hasMark() && WriteRules.needsKey(write.getMark()) && sometimes()) {
            Mark.Builder mark = with.getMarkBuilder();
            for (String name : names(3)) {
                if (random.nextBoolean()) {
                    mark.addDropFields(name);
                } else {
                    mark.putSetFields(name, pick(VALUES));
                }
            }
            if (mark.hasCondition()) {
                mark.setCondition(addTo(mark.getCondition()));
            }
        }
        return with.build();
    }

    Query addTo(Query query) {
        Query.Builder with = query.toBuilder();
        Filter filter = addTo(query.getFilter());
        if (sometimes()) {
            random.ints(3, 1, 4).forEach(with::addIncludeValue);
        }
        return (filter.getWhereCount() == 0 ? with : with.setFilter(filter)).build();
    }

    Filter addTo(Filter filter) {
        Filter.Builder with = filter.toBuilder();
        for (String name : sometimes() ? names(3) : List.<String>of()) {
            Range.Builder range = with.addWhereBuilder().setField(name);
            double one = pick(VALUES);
            double other = pick(VALUES);
            if (random.nextInt(3) > 0) {
                range.setMin(Math.min(one, other));
            }
            if (random.nextInt(3) > 0) {
                range.setMax(Math.max(one, other));
            }
        }
        return with.build();
    }

    private boolean sometimes() {
        return share > 0 && random.nextDouble() < share;
    }

    private List<String> names(int limit) {
        return Stream.generate(() -> pick(NAMES))
                .limit(random.nextInt(limit))
                .distinct()
                .toList();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
