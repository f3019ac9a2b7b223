package io.starling.cluster.ledger.table;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One page of an image, apart from its table. It has what the table changes in place: the records and the fields. */
final class PageCopy {
    private final int[] starts = new int[Pages.PAGE_SLOTS];
    private byte[] bytes = {};
    private int page;
    private int slots;
    private TableFields.@Nullable Excerpt fields;

    /** On the table's thread. Takes the image's number of slots. */
    PageCopy take(int number, int imageSlots, KeptRecords records, TableFields.Image allFields) {
        page = number;
        slots = Math.min(Pages.PAGE_SLOTS, imageSlots - firstSlot());
        for (int row = 0, end = 0; row < slots; row++) {
            ObjectRecord record = records.record(firstSlot() + row);
            if (end + record.size() > bytes.length) {
                bytes = Arrays.copyOf(bytes, end + (slots - row) * record.size());
            }
            starts[row] = end;
            record.copyTo(bytes, end);
            end += record.size();
        }
        fields = allFields.excerpt(firstSlot(), slots);
        return this;
    }

    int page() {
        return page;
    }

    int firstSlot() {
        return page * Pages.PAGE_SLOTS;
    }

    int slots() {
        return slots;
    }

    ObjectRecord record(int row) {
        return new ObjectRecord(bytes, starts[row]);
    }

    TableFields.Excerpt fields() {
        return Objects.requireNonNull(fields);
    }
}
