package io.starling.cluster.simulation;

import io.starling.api.v1.Filter;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import java.util.Map;
import java.util.TreeMap;

/** An object's fields as the API states them, for the oracles. A write stands for its own version. */
public record PlainFields(Map<String, Double> reported, Write ofReported, Map<String, Marked> marked) {
    /** Older than any report. */
    public static final Write UNBORN = Write.newBuilder().setEpoch(-1).build();

    public static final PlainFields NONE = new PlainFields(Map.of(), UNBORN, Map.of());

    /** With the report that was stored when it was set. */
    public record Marked(double value, Write under) {}

    /** What filters would see of a stored object. */
    public static Map<String, Double> of(StoredObject stored) {
        Map<String, Double> values = new TreeMap<>(stored.getFields().getValuesMap());
        stored.getMarkFieldsList().forEach(field -> values.put(field.getName(), field.getValue()));
        return values;
    }

    /** Takes a mark that applied, or a report or removal, late or not. It met this stored report. */
    public PlainFields after(Write write, Write stored) {
        boolean removes = write.getOp() == Write.Op.REMOVE;
        Map<String, Marked> left = new TreeMap<>(marked);
        left.values().removeIf(field -> removes && Timeline.newer(write, field.under.getEpoch(), field.under.getSeq()));
        write.getMark().getDropFieldsList().forEach(left::remove);
        write.getMark().getSetFieldsMap().forEach((name, value) -> left.put(name, new Marked(value, stored)));
        return (removes || write.hasFields()) && Timeline.newer(write, ofReported.getEpoch(), ofReported.getSeq())
                ? new PlainFields(write.getFields().getValuesMap(), write, left)
                : new PlainFields(reported, ofReported, left);
    }

    public Map<String, Double> values() {
        Map<String, Double> values = new TreeMap<>(reported);
        marked.forEach((name, field) -> values.put(name, field.value));
        return values;
    }

    public boolean match(Filter filter) {
        return filter.getWhereList().stream().allMatch(range -> {
            Double value = values().get(range.getField());
            return value != null
                    && !(range.hasMin() && value < range.getMin())
                    && !(range.hasMax() && value > range.getMax());
        });
    }
}
