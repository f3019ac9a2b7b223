package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.v1.FormerCluster;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.ledger.fences.FenceImage;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.shards.Ordinals;
import io.starling.cluster.wire.ImageForgotten;
import io.starling.cluster.wire.ImageHead;
import io.starling.cluster.wire.ImagePage;
import io.starling.cluster.wire.ImagePart;
import io.starling.cluster.wire.SpaceAncestors;
import io.starling.cluster.wire.UnnotedSpace;
import io.starling.model.Restores;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table as it was at one moment, for a checkpoint, a new copy or an export. It reads the table, so it belongs to that
 * one's thread, and costs memory for each change until it is closed. Only the pages read it, though: see {@link ImageWindow}.
 */
public final class TableImage implements AutoCloseable {

    private static final int LABELS_PER_PART = 64;

    private final int shard;
    private final ImageHead head;
    private final Pages pages;
    private final KeptRecords records;
    private final List<LabelSet> labels;
    private final List<ByteString> keys;
    private final Versions versions;
    private final List<ImageForgotten> forgotten;
    final FenceImage fences;
    final TableFields.Image fields;
    private final int labelParts;
    private final int pageParts;
    private @Nullable PageRows pageRows;

    TableImage(Table table) {
        this(table, table.versions);
    }

    /** For a reader that needs no versions. To freeze those makes the table copy each of their pages. */
    static TableImage withoutVersions(Table table) {
        return new TableImage(table, new Versions(table.pages::record));
    }

    private TableImage(Table table, Versions ofParts) {
        shard = table.shard;
        pages = table.pages;
        records = pages.keep(table.slots);
        labels = table.labelSets.all();
        keys = table.keys.runs();
        versions = ofParts.frozen(records::record);
        forgotten = table.horizon.save();
        fences = table.fences.image();
        fields = table.fields.image();
        labelParts = (labels.size() + LABELS_PER_PART - 1) / LABELS_PER_PART;
        pageParts = (table.slots + Pages.PAGE_SLOTS - 1) / Pages.PAGE_SLOTS;
        head = table.markClock
                .addTo(table.unnoted.addTo(table.ownWrites.addTo(ImageHead.newBuilder())))
                .setApplied(table.applied)
                .setSnapshot(table.snapshot)
                .setClonedFrom(table.clonedFrom)
                .setSlots(table.slots)
                .setSweepSlot(table.sweepSlot)
                .setClearedThrough(table.spaces.clearedThrough)
                .setKeyTime(table.keys.clock.save())
                .setParts(labelParts + pageParts + keys.size() + forgotten.size() + fences.pageCount())
                .addAllLost(table.losses.all)
                .addAllAncestors(table.spaces.saveAncestors())
                .setFences(fences.head)
                .setFormat(DiskFormat.CURRENT)
                .setUntracedUntil(table.horizon.untracedUntil())
                .build();
    }

    @Override
    public void close() {
        pages.drop(records);
        fields.close();
    }

    /** Of the records that have changed since it was taken. */
    public long keptBytes() {
        return records.bytes();
    }

    public int slots() {
        return head.getSlots();
    }

    /** All that is held of the slot's id at this snapshot, up to which no entry applied, unless the slot is free. */
    public Optional<StoredObject> stored(int slot, long snapshot) {
        ObjectRecord record = records.record(slot);
        if (record.state() == ObjectRecord.FREE) {
            return Optional.empty();
        }
        var clock = MarkClock.of(head);
        LabelSet set = labels.get(record.labels()).at(clock.timeAt(snapshot));
        StoredObject.Builder stored = fields.addTo(versions.stored(slot, set.hasMarks()), slot);
        return Optional.of(new LabelDraft(set).addTo(fences.addTo(stored, slot), clock));
    }

    /** The same with what has ended, for a backup. An id of which other backups have left nothing needs no entry. */
    public Optional<StoredObject> exported(int slot, long snapshot) {
        return stored(slot, snapshot)
                .map(held -> {
                    StoredObject.Builder all = held.toBuilder();
                    all.getVisitsBuilderList().forEach(visit -> Ordinals.spellOut(visit, shard));
                    versions.addEndsTo(all, slot);
                    new LabelDraft(labels.get(record(slot).labels()))
                            .addEndsTo(all, record(slot).isRestored());
                    return Restores.mended(all.build());
                })
                .filter(all -> all.hasSeq()
                        || all.getMarksCount() + all.getMarkFieldsCount() > 0
                        || all.getEndedMarksCount() + all.getEndedFieldsCount() > 0
                        || all.getSourcesCount() == 0);
    }

    public List<SpaceAncestors> ancestors() {
        return head.getAncestorsList();
    }

    /** See {@link UnnotedRestores}. */
    public long unnotedUntil() {
        return UnnotedRestores.until(head);
    }

    public List<UnnotedSpace> unnotedSpaces() {
        return head.getUnnotedSpacesList();
    }

    public List<FormerCluster> formerClusters() {
        return Losses.formerClusters(head.getLostList());
    }

    public int space(int slot) {
        ObjectRecord record = records.record(slot);
        return SpacePrefix.spaceOf(record.page, record.at + ObjectRecord.ID, record.idLength());
    }

    ObjectRecord record(int slot) {
        return records.record(slot);
    }

    LabelSet labelSet(int number) {
        return labels.get(number);
    }

    public int keyRuns() {
        return keys.size();
    }

    /** One run of the keys of marks, without those that have expired by this snapshot. */
    public List<Exported> keys(int run, long snapshot) {
        return MarkKeys.export(keys.get(run), new KeyClock().load(head).oldestHeld(snapshot));
    }

    public int partCount() {
        return 1 + head.getParts();
    }

    public ImagePart part(int number) {
        var part = ImagePart.newBuilder();
        int page = number - 1 - labelParts;
        if (number == 0) {
            part.setHead(head);
        } else if (number >= partCount() - fences.pageCount()) {
            part.setVisits(fences.page(number - (partCount() - fences.pageCount())));
        } else if (page < 0) {
            for (int set = (number - 1) * LABELS_PER_PART;
                    set < Math.min(labels.size(), number * LABELS_PER_PART);
                    set++) {
                part.getLabelsBuilder().addSets(labels.get(set).encoded());
            }
        } else if (page < pageParts) {
            return part(copyPage(page, new PageCopy()));
        } else if (page < pageParts + keys.size()) {
            part.setClaims(MarkKeys.decode(keys.get(page - pageParts)));
        } else {
            part.setForgotten(forgotten.get(page - pageParts - keys.size()));
        }
        return part.build();
    }

    int pageCount() {
        return pageParts;
    }

    boolean isPage(int part) {
        return part > labelParts && part <= labelParts + pageParts;
    }

    PageCopy copyPage(int page, PageCopy into) {
        return into.take(page, slots(), records, fields);
    }

    void forgetPagesBefore(int page) {
        records.forgetBefore(page * Pages.PAGE_SLOTS);
    }

    ImagePart part(PageCopy copy) {
        pageRows = pageRows == null ? new PageRows() : pageRows;
        ImagePage.Builder page = ImagePage.newBuilder().setRows(pageRows.save(copy, versions));
        versions.ties.save(copy.page(), page);
        versions.trails.save(copy.page(), page);
        return ImagePart.newBuilder().setPage(page).build();
    }

    /** All parts of a table that does not change while they are in use. */
    public static List<ImagePart> partsOf(Table table) {
        try (TableImage image = table.image()) {
            return IntStream.range(0, image.partCount()).mapToObj(image::part).toList();
        }
    }

    /**
     * Builds the table that these parts describe.
     *
     * @throws Malformed if they are no whole image
     */
    public static Table load(int shard, long hashSeed, List<ImagePart> parts) {
        Malformed.unless(!parts.isEmpty() && parts.get(0).hasHead(), "the image has no head");
        ImageHead head = parts.get(0).getHead();
        Malformed.unless(DiskFormat.isKnown(head.getFormat()), "the image is of a later format");
        Malformed.unless(head.getParts() == parts.size() - 1, "the image is not whole");
        Table table = new Table(shard, hashSeed);
        List<LabelSet> labels = new ArrayList<>();
        List<ImagePage> pages = new ArrayList<>();
        List<ImageForgotten> forgotten = new ArrayList<>();
        for (ImagePart part : parts) {
            part.getLabels().getSetsList().forEach(set -> labels.add(LabelSet.of(set)));
            if (part.hasPage()) {
                pages.add(part.getPage());
            } else if (part.hasForgotten()) {
                forgotten.add(part.getForgotten());
            }
            part.getClaims().getClaimsList().forEach(table.keys::load);
        }
        var rows = new PageRows();
        for (int page = pages.size() - 1; page >= 0; page--) {
            if (pages.get(page).getRows().isEmpty()) {
                table.pages.load(page, pages.get(page).getRecords());
            } else {
                rows.load(page, pages.get(page).getRows(), table);
                table.versions.ties.load(pages.get(page));
                table.versions.trails.load(page, pages.get(page));
            }
        }
        table.horizon.load(forgotten, head.getUntracedUntil());
        table.spaces.loadAncestors(head.getAncestorsList());
        table.losses.all.addAll(head.getLostList());
        table.unnoted.load(head);
        table.ownWrites.load(head);
        table.keys.clock.load(head);
        table.applied = head.getApplied();
        table.snapshot = head.getSnapshot();
        table.markExpiry.recent.onLoaded(table.snapshot);
        table.spaces.onChanged();
        table.markClock = MarkClock.of(head);
        table.clonedFrom = head.getClonedFrom();
        table.slots = head.getSlots();
        table.sweepSlot = head.getSweepSlot();
        table.spaces.clearedThrough = head.getClearedThrough();
        Malformed.unless(table.applied >= 0 && table.slots >= 0 && table.sweepSlot >= 0, "the head is out of range");
        Malformed.unless(
                pages.size() == (table.slots + Pages.PAGE_SLOTS - 1L) / Pages.PAGE_SLOTS
                        && table.sweepSlot <= table.slots,
                "the head does not match the pages");
        for (int slot = 0; slot < pages.size() * Pages.PAGE_SLOTS; slot++) {
            if (slot < table.slots) {
                loadSlot(table, slot, labels);
            } else if (table.pages.recordOrBlank(slot).state() != ObjectRecord.FREE) {
                throw new Malformed("a record lies beyond the last slot");
            }
        }
        table.fences.load(
                head.getFences(),
                head.getDownMicros(),
                parts.stream()
                        .filter(ImagePart::hasVisits)
                        .map(ImagePart::getVisits)
                        .toList());
        return table;
    }

    private static void loadSlot(Table table, int slot, List<LabelSet> labels) {
        ObjectRecord record = table.pages.recordOrBlank(slot);
        int number = record.labels();
        if (record.state() == ObjectRecord.FREE) {
            table.freeSlots.set(slot);
            return;
        }
        Malformed.unless(number >= 0 && number < labels.size(), "a record is out of range");
        ObjectRecord.setLabels(record.page, record.at, LabelSetPool.EMPTY);
        table.setLabels(slot, labels.get(number));
        table.index.add(slot);
        table.ids++;
        table.spaces.count(slot, 1);
    }
}
