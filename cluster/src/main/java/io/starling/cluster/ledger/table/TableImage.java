package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.ledger.rows.Malformed;
import io.starling.cluster.wire.ImageHead;
import io.starling.cluster.wire.ImageLabels;
import io.starling.cluster.wire.ImagePage;
import io.starling.cluster.wire.ImagePart;
import io.starling.model.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A table as it was at one moment, for a checkpoint, a new copy or an export. Any thread may read it. */
public final class TableImage {
    private static final int LABELS_PER_PART = 64;

    private final ImageHead head;
    private final Pages pages;
    private final List<ByteString> labels;
    private final List<ByteString> claims;

    TableImage(Table table, @Nullable TableImage spent) {
        head = ImageHead.newBuilder()
                .setApplied(table.applied)
                .setSnapshot(table.snapshot)
                .setSlots(table.slots)
                .setSweepSlot(table.sweepSlot)
                .build();
        pages = table.pages.copy(spent == null ? new Pages() : spent.pages);
        labels = table.labelSets.all();
        claims = table.claims.runs();
    }

    public int slots() {
        return head.getSlots();
    }

    /** All that is held of the slot's id, unless the slot is free. */
    public Optional<StoredObject> stored(int slot) {
        return pages.state(slot) == Pages.FREE
                ? Optional.empty()
                : Optional.of(pages.stored(slot, labels.get(pages.getInt(slot, Pages.LABELS))));
    }

    public int keyRuns() {
        return claims.size();
    }

    /** One run of the keys of marks, without those that have expired by this snapshot. */
    public List<StoredObject> keys(int run, long snapshot) {
        return Claims.export(claims.get(run), snapshot);
    }

    public List<ImagePart> parts() {
        List<ImagePart> parts = new ArrayList<>();
        for (int from = 0; from < labels.size(); from += LABELS_PER_PART) {
            List<ByteString> run = labels.subList(from, Math.min(labels.size(), from + LABELS_PER_PART));
            parts.add(ImagePart.newBuilder()
                    .setLabels(ImageLabels.newBuilder().addAllSets(run))
                    .build());
        }
        for (int page = 0; page < pages.pageCount(); page++) {
            parts.add(ImagePart.newBuilder()
                    .setPage(ImagePage.newBuilder()
                            .setRecords(UnsafeByteOperations.unsafeWrap(pages.records(page)))
                            .setLongIds(UnsafeByteOperations.unsafeWrap(pages.longIds(page))))
                    .build());
        }
        claims.forEach(run ->
                parts.add(ImagePart.newBuilder().setClaims(Claims.decode(run)).build()));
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
        List<ByteString> labels = new ArrayList<>();
        for (ImagePart part : parts) {
            labels.addAll(part.getLabels().getSetsList());
            if (part.hasPage()) {
                loadPage(table.pages, part.getPage());
            }
            part.getClaims().getClaimsList().forEach(table.claims::load);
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

    private static void loadPage(Pages pages, ImagePage page) {
        int longIdsBytes = page.getLongIds().size();
        Malformed.unless(
                page.getRecords().size() == Pages.PAGE_BYTES
                        && (longIdsBytes == 0 || longIdsBytes == Pages.LONG_IDS_BYTES),
                "a page has a wrong size");
        pages.addPage(page.getRecords().toByteArray(), page.getLongIds().toByteArray());
    }

    private static void loadSlot(Table table, int slot, List<ByteString> labels) {
        Pages pages = table.pages;
        int labelsNumber = pages.getInt(slot, Pages.LABELS);
        if (pages.state(slot) == Pages.FREE && labelsNumber == LabelSets.EMPTY) {
            table.freeSlots.set(slot);
            return;
        }
        int idLength = pages.idLength(slot);
        Malformed.unless(
                pages.state(slot) > Pages.FREE
                        && pages.state(slot) <= Pages.PLACED
                        && idLength >= 1
                        && idLength <= Limits.ID_BYTES
                        && pages.idBytes(slot).length > 0
                        && labelsNumber >= 0
                        && labelsNumber < labels.size(),
                "a record is out of range");
        pages.setInt(slot, Pages.LABELS, table.labelSets.hold(labels.get(labelsNumber)));
        table.index.add(slot);
        table.ids++;
    }
}
