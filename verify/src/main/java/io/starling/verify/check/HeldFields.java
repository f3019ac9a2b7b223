package io.starling.verify.check;

import com.google.common.collect.Maps;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.MarkField;
import io.starling.api.v1.Range;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The fields that the cluster should hold of one object.
 *
 * @param ofReported the version that gave the report's fields, or ended them
 */
record HeldFields(Map<String, Double> reported, Version ofReported, Map<String, Marked> marked) {
    static final HeldFields NONE = new HeldFields(Map.of(), Version.NONE, Map.of());

    /** @param under the version that was stored when it was set */
    record Marked(double value, Version under) {}

    HeldFields after(Mark mark, Version stored) {
        var changed = new HashMap<>(marked);
        mark.getDropFieldsList().forEach(changed::remove);
        mark.getSetFieldsMap().forEach((name, value) -> changed.put(name, new Marked(value, stored)));
        return new HeldFields(reported, ofReported, Map.copyOf(changed));
    }

    /** For a report or removal, late or not. */
    HeldFields after(Write write) {
        Version version = Version.of(write);
        boolean removes = write.getOp() == Write.Op.REMOVE;
        var left = removes ? Map.copyOf(Maps.filterValues(marked, field -> !version.isAbove(field.under))) : marked;
        return (removes || write.hasFields()) && version.isAbove(ofReported)
                ? new HeldFields(write.getFields().getValuesMap(), version, left)
                : new HeldFields(reported, ofReported, left);
    }

    Map<String, Double> values() {
        var values = new TreeMap<>(reported);
        marked.forEach((name, field) -> values.put(name, field.value));
        return values;
    }

    boolean areThoseOf(StoredObject object) {
        return object.getFields().getValuesMap().equals(reported)
                && object.getMarkFieldsList().stream()
                        .collect(Collectors.toMap(MarkField::getName, MarkField::getValue))
                        .equals(Maps.transformValues(marked, Marked::value));
    }

    boolean match(Filter filter) {
        for (Range range : filter.getWhereList()) {
            Marked ofMark = marked.get(range.getField());
            double value = ofMark == null ? reported.getOrDefault(range.getField(), Double.NaN) : ofMark.value;
            if (Double.isNaN(value)
                    || (range.hasMin() && value < range.getMin())
                    || (range.hasMax() && value > range.getMax())) {
                return false;
            }
        }
        return true;
    }
}
