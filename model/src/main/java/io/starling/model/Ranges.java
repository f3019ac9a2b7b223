package io.starling.model;

import io.starling.api.rows.FieldSet;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Range;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** What a filter's {@code where} means. */
public final class Ranges {
    private final List<Range> ranges;
    private final byte[][] names;

    public Ranges(Filter filter) {
        ranges = filter.getWhereList();
        names = new byte[ranges.size()][];
        Arrays.setAll(names, index -> ranges.get(index).getField().getBytes(StandardCharsets.UTF_8));
    }

    /** Like the next, it is never minus zero. */
    public static double min(Range range) {
        return range.hasMin() ? range.getMin() + 0.0 : Double.NEGATIVE_INFINITY;
    }

    public static double max(Range range) {
        return range.hasMax() ? range.getMax() + 0.0 : Double.POSITIVE_INFINITY;
    }

    public boolean isEmpty() {
        return names.length == 0;
    }

    public boolean holdFor(FieldSet fields) {
        for (int i = 0; i < names.length; i++) {
            int index = fields.indexOf(names[i]);
            if (index < 0 || fields.value(index) < min(ranges.get(i)) || fields.value(index) > max(ranges.get(i))) {
                return false;
            }
        }
        return true;
    }
}
