package io.starling.cluster.ledger.table;

import io.starling.api.rows.FieldSet;
import io.starling.cluster.ledger.table.Versions.Part;
import io.starling.cluster.rows.Row;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One object's tags, fields and marks, joined with those of a late write or a backup. Each part keeps its higher version, and the
 * later removal ends all that is older. So neither their order nor a repeat matters. The table changes only once it is saved.
 */
final class Join {
    LabelSet labels;
    Version ofMarks;

    private final Table table;
    private final int found;
    private Version ofTags;
    private Version ofFields;
    private Version removal;
    private @Nullable FieldSet fields;
    private @Nullable MarkFields markFields;
    private boolean tookTags;
    private boolean tookFields;
    private boolean tookRemoval;

    /** Takes the object's slot, or {@link IdIndex#ABSENT}. */
    Join(Table table, int found) {
        this.table = table;
        this.found = found;
        labels = table.labels(found);
        ofMarks = table.versions.of(Part.MARKS, found);
        ofTags = table.versions.of(Part.TAGS, found);
        ofFields = table.versions.ofFields(found);
        removal = table.versions.ofLastRemoval(found);
    }

    /** Lets go of all that reports and removals have left, for an object that may be another with the same id. */
    void startAnew() {
        labels = labels.withoutTags();
        fields = new FieldSet();
        ofTags = Version.NONE;
        ofFields = Version.NONE;
        removal = Version.NONE;
    }

    Version removal() {
        return removal;
    }

    Version ofTags() {
        return ofTags;
    }

    Version ofFields() {
        return ofFields;
    }

    /** Whether these are the fields of its reports. */
    boolean hasJust(FieldSet others) {
        return fields == null
                ? table.fields.reported.hasJust(found, others)
                : fields.toMessage().equals(others.toMessage());
    }

    /** See {@link UnnotedRestores}. */
    boolean mayHaveUnnotedData() {
        return found != IdIndex.ABSENT && table.unnoted.until(table.spaces.of(found)) > 0;
    }

    /** Whether callers would see a change. */
    boolean shows() {
        return !labels.showsTheSameAs(table.labels(found))
                || changesFields()
                || (markFields != null && !table.fields.marked.hasJust(found, markFields.values()));
    }

    void takeTags(Version version, UnaryOperator<LabelSet> retag) {
        if (version.isAfter(ofTags)) {
            labels = retag.apply(labels);
            ofTags = version;
            tookTags = true;
        }
    }

    void takeFields(Version version, FieldSet given) {
        if (version.isAfter(ofFields)) {
            fields = given;
            ofFields = version;
            tookFields = true;
        }
    }

    void takeRemoval(Version version) {
        if (!version.isAfter(removal)) {
            return;
        }
        removal = version;
        tookRemoval = true;
        takeTags(version, LabelSet::withoutTags);
        if (version.isAfter(ofFields)) {
            fields = new FieldSet();
            ofFields = version;
        }
        var draft = new LabelDraft(labels);
        boolean endsMarks = draft.eraseBefore(version, ofMarks);
        if (markFields().eraseBefore(version) || endsMarks || changesFields()) {
            draft.keepFrom(table.isPresent(found) ? 0 : table.snapshot);
            labels = draft.build();
        }
    }

    MarkFields markFields() {
        markFields = markFields == null ? table.fields.ofMarks(found) : markFields;
        return markFields;
    }

    /** Whether any part was newer than the object's. */
    boolean hasTaken() {
        return tookTags || tookFields || tookRemoval;
    }

    /** Whether the table has room for it. */
    boolean fits(Row row) {
        long fieldsWeight = (fields == null ? 0 : table.fields.reported.weightOfChange(found, fields))
                + (markFields == null ? 0 : table.fields.marked.weightOfChange(found, markFields.values()));
        return Growth.allows(table, found, row, labels, fieldsWeight);
    }

    /** Returns whether callers can see a change. */
    boolean saveParts(int slot) {
        table.beforeChange(slot);
        boolean shows = shows();
        if (!Arrays.equals(labels.bytes, table.labels(slot).bytes)) {
            table.setLabels(slot, labels);
        }
        if (markFields != null) {
            markFields.saveTo(table.fields.marked, slot);
        }
        if (fields != null) {
            table.fields.reported.set(slot, fields);
        }
        return shows;
    }

    /** Comes last, since they are kept relative to the stored report. */
    void saveVersions(int slot) {
        table.versions.set(Part.TAGS, slot, ofTags);
        table.versions.set(Part.MARKS, slot, ofMarks);
        if (tookFields) {
            table.versions.setFields(slot, ofFields);
        }
        if (tookRemoval && table.pages.record(slot).state() == ObjectRecord.PLACED) {
            table.versions.keepRemoval(slot, removal);
        }
    }

    private boolean changesFields() {
        return fields != null && !table.fields.reported.hasJust(found, fields);
    }
}
