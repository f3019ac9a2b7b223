package io.starling.cluster.ledger.table;

import com.google.common.collect.Maps;
import io.starling.api.rows.FieldSet;
import io.starling.api.v1.Mark;
import io.starling.api.v1.MarkField;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.rows.Malformed;
import io.starling.model.Limits;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The fields that marks have given one object, taken apart to be read or changed. Like a mark, each has the version of the
 * report that was stored when it was set, by which a late removal knows whether to end it.
 */
final class MarkFields {
    /** What a {@link FieldStore} keeps beside each value: the epoch and the seq. */
    static final int NOTES = 2;

    private record Entry(double value, Version version) {}

    private final Map<String, Entry> entries = new TreeMap<>();

    MarkFields(FieldStore.View store, int found) {
        var fields = new FieldSet();
        if (store.read(found, fields)) {
            fields.toMessage().getValuesMap().forEach((name, value) -> {
                int field = entries.size();
                entries.put(
                        name, new Entry(value, new Version(store.note(found, field, 0), store.note(found, field, 1))));
            });
        }
    }

    int count() {
        return entries.size();
    }

    void apply(Mark mark, Version ofReport) {
        mark.getDropFieldsList().forEach(entries::remove);
        mark.getSetFieldsMap().forEach((name, value) -> entries.put(name, new Entry(value, ofReport)));
    }

    /** Takes out those that are older than a removal, and says whether there were any. */
    boolean eraseBefore(Version removal) {
        return entries.values().removeIf(entry -> removal.isAfter(entry.version));
    }

    /**
     * Replaces or ends those that a backup outdates. Then it adds the backup's others, but for those that have been dropped or
     * removed. Returns false, and adds none, if it cannot.
     */
    boolean addThoseOf(
            StoredObject stored, Losses.Rank rank, Version removal, LabelDraft labels, boolean dropsForgotten) {
        List<MarkField> saved = stored.getMarkFieldsList().stream()
                .filter(field -> !removal.isAfter(Version.of(field.getVersion())))
                .toList();
        List<String> outdated = entries.keySet().stream()
                .filter(name -> labels.isFieldOutdated(name, rank))
                .toList();
        outdated.forEach(entries::remove);
        addAll(saved.stream()
                .filter(field -> outdated.contains(field.getName()))
                .toList());
        labels.noteFieldDrops(
                outdated.stream().filter(name -> !entries.containsKey(name)).toList());

        List<MarkField> missing = saved.stream()
                .filter(field ->
                        !entries.containsKey(field.getName()) && !labels.hasDroppedField(field.getName(), rank))
                .toList();
        boolean fits = missing.isEmpty()
                || (!labels.doubts(stored, dropsForgotten) && count() + missing.size() <= Limits.FIELDS);
        if (fits) {
            addAll(missing);
            labels.noteRestoredFields(stored);
        }
        labels.noteFieldTimes(
                names(), missing.stream().map(MarkField::getName).collect(Collectors.toSet()), fits, rank);
        return fits;
    }

    void replaceVersions(Predicate<String> which, UnaryOperator<Version> by) {
        entries.replaceAll((name, entry) -> which.test(name) ? new Entry(entry.value, by.apply(entry.version)) : entry);
    }

    /** A view, from which fields can be taken. */
    Map<String, Double> byName() {
        return Maps.transformValues(entries, Entry::value);
    }

    Version versionOf(String name) {
        return Objects.requireNonNull(entries.get(name)).version;
    }

    Set<String> names() {
        return entries.keySet();
    }

    void addAll(List<MarkField> fields) {
        fields.forEach(
                field -> entries.put(field.getName(), new Entry(field.getValue(), Version.of(field.getVersion()))));
    }

    FieldSet values() {
        var fields = new FieldSet();
        entries.forEach(
                (name, entry) -> Malformed.unless(fields.put(name, entry.value), "a mark's fields are out of range"));
        return fields;
    }

    /** Returns whether that has changed a name or a value. */
    boolean saveTo(FieldStore store, int slot) {
        FieldSet fields = values();
        boolean changes = !store.hasJust(slot, fields);
        store.set(slot, fields);
        entries.forEach((name, entry) -> {
            int field = fields.indexOf(name.getBytes(StandardCharsets.UTF_8));
            store.setNote(slot, field, 0, entry.version.epoch());
            store.setNote(slot, field, 1, entry.version.seq());
        });
        return changes;
    }

    void addTo(StoredObject.Builder stored) {
        entries.forEach((name, entry) -> stored.addMarkFieldsBuilder()
                .setName(name)
                .setValue(entry.value)
                .setVersion(entry.version.stored()));
    }
}
