package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.ledger.rows.Malformed;
import io.starling.cluster.wire.ImageHead;
import io.starling.cluster.wire.ImageLabels;
import io.starling.cluster.wire.ImagePart;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A table as it was at one moment, for a checkpoint, a new copy or an export. Any thread may read it. */
public final class TableImage {
    private static final int LABELS_PER_PART = 64;

    private final ImageHead head;
    private final Pages pages;
    private final byte[][] labels;
    private final List<ByteString> keys;

    TableImage(Table table, @Nullable TableImage spent) {
        head = ImageHead.newBuilder()
                .setApplied(table.applied)
                .setSnapshot(table.snapshot)
                .setSlots(table.slots)
                .setSweepSlot(table.sweepSlot)
                .build();
        pages = table.pages.copy(spent == null ? new Pages() : spent.pages);
        labels = table.labelSets.all();
        keys = table.keys.runs();
    }

    public int slots() {
        return head.getSlots();
    }

    /** All that is held of the slot's id at this snapshot, up to which no entry applied, unless the slot is free. */
    public Optional<StoredObject> stored(int slot, long snapshot) {
        ObjectRecord record = pages.record(slot);
        return record.state() == ObjectRecord.FREE
                ? Optional.empty()
                : Optional.of(
                        new LabelDraft(new LabelSet(labels[record.labels()]).at(snapshot)).addTo(record.stored()));
    }

    public int keyRuns() {
        return keys.size();
    }

    /** One run of the keys of marks, without those that have expired by this snapshot. */
    public List<StoredObject> keys(int run, long snapshot) {
        return MarkKeys.export(keys.get(run), snapshot);
    }

    public List<ImagePart> parts() {
        List<ImagePart> parts = new ArrayList<>();
        for (int from = 0; from < labels.length; from += LABELS_PER_PART) {
            var run = ImageLabels.newBuilder();
            for (int number = from; number < Math.min(labels.length, from + LABELS_PER_PART); number++) {
                run.addSets(new LabelSet(labels[number]).encoded());
            }
            parts.add(ImagePart.newBuilder().setLabels(run).build());
        }
        for (int page = 0; page < pages.pageCount(); page++) {
            parts.add(ImagePart.newBuilder().setPage(pages.image(page)).build());
        }
        keys.forEach(run ->
                parts.add(ImagePart.newBuilder().setClaims(MarkKeys.decode(run)).build()));
        parts.add(
                0,
                ImagePart.newBuilder()
                        .setHead(head.toBuilder().setParts(parts.size()))
                        .build());
        return parts;
    }

    /**
     * Builds the table that these parts describe.
     *
     * @throws Malformed if they are no whole image
     */
    public static Table load(int shard, long hashSeed, List<ImagePart> parts) {
        Malformed.unless(!parts.isEmpty() && parts.get(0).hasHead(), "the image has no head");
        ImageHead head = parts.get(0).getHead();
        Malformed.unless(head.getParts() == parts.size() - 1, "the image is not whole");
        Table table = new Table(shard, hashSeed);
        List<LabelSet> labels = new ArrayList<>();
        for (ImagePart part : parts) {
            part.getLabels().getSetsList().forEach(set -> labels.add(LabelSet.of(set)));
            if (part.hasPage()) {
                table.pages.load(part.getPage());
            }
            part.getClaims().getClaimsList().forEach(table.keys::load);
        }
        table.applied = head.getApplied();
        table.snapshot = head.getSnapshot();
        table.slots = head.getSlots();
        table.sweepSlot = head.getSweepSlot();
        Malformed.unless(table.applied >= 0 && table.slots >= 0 && table.sweepSlot >= 0, "the head is out of range");
        Malformed.unless(
                table.pages.pageCount() == (table.slots + Pages.PAGE_SLOTS - 1L) / Pages.PAGE_SLOTS
                        && table.sweepSlot <= table.slots,
                "the head does not match the pages");
        for (int slot = 0; slot < table.slots; slot++) {
            loadSlot(table, slot, labels);
        }
        return table;
    }

    private static void loadSlot(Table table, int slot, List<LabelSet> labels) {
        ObjectRecord record = table.pages.record(slot);
        int number = record.labels();
        if (record.state() == ObjectRecord.FREE && number == LabelSets.EMPTY) {
            table.freeSlots.set(slot);
            return;
        }
        Malformed.unless(
                record.state() > ObjectRecord.FREE
                        && record.state() <= ObjectRecord.PLACED
                        && table.pages.isSound(slot)
                        && number >= 0
                        && number < labels.size(),
                "a record is out of range");
        record.setLabels(LabelSets.EMPTY);
        table.setLabels(slot, labels.get(number));
        table.index.add(slot);
        table.ids++;
    }
}
