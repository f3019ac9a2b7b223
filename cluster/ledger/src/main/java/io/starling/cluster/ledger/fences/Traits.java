package io.starling.cluster.ledger.fences;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.Fields;
import io.starling.api.rows.FieldSet;
import io.starling.api.v1.FieldValues;
import io.starling.cluster.ledger.catalog.LabelFilter;
import java.util.function.Predicate;

/**
 * What filters see of an object.
 *
 * @param labels its tags and marks, as in a {@code Member}
 * @param fields encoded {@link FieldValues}
 */
public record Traits(ByteString labels, ByteString fields) {
    Predicate<LabelFilter> matcher() {
        byte[] shown = labels.toByteArray();
        var reader = new Fields();
        try {
            FieldSet values = FieldSet.of(FieldValues.parseFrom(fields));
            return filter -> filter.matches(shown, 0, shown.length, reader)
                    && (filter.ranges.isEmpty() || filter.ranges.holdFor(values));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("An object's fields have been damaged in memory", e);
        }
    }
}
