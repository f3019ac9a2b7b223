package io.starling.cluster.ledger.catalog;

import io.starling.api.Fields;
import io.starling.api.v1.Filter;
import io.starling.model.Ranges;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** A fence's filter, which tests tags and marks where they lie. */
public final class LabelFilter {
    /** These must hold too. */
    public final Ranges ranges;

    private final byte[][] all;
    private final byte[][] any;
    private final byte[][] none;

    LabelFilter(Filter filter) {
        ranges = new Ranges(filter);
        all = encoded(filter.getAllList());
        any = encoded(filter.getAnyList());
        none = encoded(filter.getNoneList());
    }

    /** Takes a range with the tags and marks of a {@code Member}, and a reader that it may use. */
    public boolean matches(byte[] labels, int from, int to, Fields reader) {
        for (byte[] label : all) {
            if (!has(label, reader.open(labels, from, to))) {
                return false;
            }
        }
        for (byte[] label : none) {
            if (has(label, reader.open(labels, from, to))) {
                return false;
            }
        }
        for (byte[] label : any) {
            if (has(label, reader.open(labels, from, to))) {
                return true;
            }
        }
        return any.length == 0;
    }

    private static boolean has(byte[] label, Fields labels) {
        while (labels.next()) {
            if (Arrays.equals(label, 0, label.length, labels.bytes(), labels.start(), labels.end())) {
                return true;
            }
        }
        return false;
    }

    private static byte[][] encoded(List<String> labels) {
        return labels.stream()
                .map(label -> label.getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new);
    }
}
