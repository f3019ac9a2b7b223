package io.starling.model;

import io.starling.api.rows.FieldSet;
import io.starling.api.v1.Mark;
import io.starling.api.v1.MarkField;
import io.starling.api.v1.Range;
import io.starling.api.v1.StoredObject;
import java.util.List;
import java.util.Map;

/** What makes fields and ranges valid. Each check throws {@link BadInput}, and names the field. */
public final class FieldRules {
    private FieldRules() {}

    static void checkValues(String owner, Map<String, Double> values) {
        checkNames(owner, List.copyOf(values.keySet()), Limits.FIELDS);
        values.forEach((name, value) -> checkFinite(owner + "." + name, value));
    }

    static void checkMark(Mark mark) {
        checkValues("fields", mark.getSetFieldsMap());
        checkNames("fields", mark.getDropFieldsList(), Limits.FIELDS);
        for (String name : mark.getDropFieldsList()) {
            if (mark.containsSetFields(name)) {
                throw BadInput.of("fields.%s is both set and dropped", name);
            }
        }
    }

    static void checkStored(StoredObject stored) {
        checkValues("stored.fields", stored.getFields().getValuesMap());
        List<MarkField> marked = stored.getMarkFieldsList();
        checkNames("stored.markFields", marked.stream().map(MarkField::getName).toList(), Limits.FIELDS);
        marked.forEach(field -> checkFinite("stored.markFields." + field.getName(), field.getValue()));
    }

    static void checkRanges(List<Range> ranges) {
        checkNames("where", ranges.stream().map(Range::getField).toList(), Limits.RANGES);
        for (Range range : ranges) {
            String path = "where." + range.getField();
            QueryRules.checkKnown(path, range);
            checkFinite(path + ".min", range.getMin());
            checkFinite(path + ".max", range.getMax());
            if (Ranges.min(range) > Ranges.max(range)) {
                throw BadInput.of(
                        "%s is empty, since its min, %s, is above its max, %s", path, range.getMin(), range.getMax());
            }
        }
    }

    public static boolean changesFields(Mark mark) {
        return mark.getSetFieldsCount() + mark.getDropFieldsCount() > 0;
    }

    /** Whether a report may have these fields, which are well formed. It is {@link #checkValues} without garbage. */
    static boolean areValid(FieldSet fields) {
        boolean finite = true;
        for (int index = 0; index < fields.count(); index++) {
            finite &= Double.isFinite(fields.value(index));
        }
        // Only the first name can be empty. What stands between the names is ASCII, so all are checked at once.
        return finite
                && fields.count() <= Limits.FIELDS
                && (fields.count() == 0 || fields.names()[fields.namesAt() + 1] > 0)
                && Utf8.isValid(fields.names(), fields.namesAt(), fields.namesAt() + fields.namesLength());
    }

    private static void checkNames(String owner, List<String> names, int most) {
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            QueryRules.checkText("each name in " + owner, name, Limits.FIELD_NAME_BYTES);
            if (index == most) {
                throw BadInput.of("%s.%s is over the limit of %d fields", owner, name, most);
            } else if (names.indexOf(name) < index) {
                throw BadInput.of("%s.%s is given twice", owner, name);
            }
        }
    }

    private static void checkFinite(String path, double value) {
        if (!Double.isFinite(value)) {
            throw BadInput.of("%s must be a finite number, but is %s", path, value);
        }
    }
}
