package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.Fields;
import io.starling.api.rows.FieldSet;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.LabelFilter;
import io.starling.cluster.ledger.fences.Fleet;
import io.starling.cluster.ledger.fences.Traits;
import io.starling.model.ObjectState;
import io.starling.model.SpacePrefix;

/** A table's objects, as its fences see them. */
final class TableFleet implements Fleet {
    private final Table table;
    private final Fields reader = new Fields();
    private final FieldSet fields = new FieldSet();

    TableFleet(Table table) {
        this.table = table;
    }

    @Override
    public int shard() {
        return table.shard;
    }

    @Override
    public int slots() {
        return table.slots;
    }

    @Override
    public boolean read(int slot, ObjectState into) {
        if (!table.pages.takesMemory(slot)) {
            return false;
        }
        table.readRecord(slot, into);
        return table.pages.record(slot).state() == ObjectRecord.PLACED;
    }

    @Override
    public boolean hasReported(int slot) {
        return table.pages.recordOrBlank(slot).state() >= ObjectRecord.REMOVED;
    }

    @Override
    public ByteString id(int slot) {
        return SpacePrefix.plain(table.pages.idBytes(slot), table.pages.idOffset(slot), table.pages.idLength(slot));
    }

    @Override
    public int space(int slot) {
        return table.spaces.of(slot);
    }

    @Override
    public boolean matches(int slot, LabelFilter filter) {
        return table.labels(slot).matches(filter, reader)
                && (filter.ranges.isEmpty() || filter.ranges.holdFor(table.fields.read(slot, fields)));
    }

    @Override
    public Traits traits(int slot) {
        table.fields.read(slot, fields);
        return new Traits(table.labels(slot).shown(), fields.count() == 0 ? ByteString.EMPTY : fields.encoded());
    }

    @Override
    public boolean cameExpired(int slot) {
        ObjectRecord record = table.pages.record(slot);
        return !record.isPresent(record.applied());
    }

    @Override
    public boolean hasBackupOf(int slot, Edition edition) {
        Provenance from = new LabelDraft(table.labels(slot)).provenance;
        return edition.isFromAnyOf(from.sources) || edition.isFromAnyOf(from.seenIn);
    }

    @Override
    public long downMicrosBefore(long snapshot) {
        return table.markClock.downMicrosBefore(snapshot);
    }

    @Override
    public boolean isOverweight(int limit) {
        return Growth.isOverweight(table, limit);
    }
}
