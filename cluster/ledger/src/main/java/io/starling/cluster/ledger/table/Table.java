package io.starling.cluster.ledger.table;

import io.starling.api.v1.StoredObject;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.fences.TableFences;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowRule;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.LostTime;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.TableSize;
import io.starling.model.IndexBytes;
import io.starling.model.ObjectState;
import io.starling.model.SpacePrefix;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** All that one shard holds. Every copy gives an id the same slot, since slots are public as part of a key. */
public final class Table implements ShardWatcher.Contents {
    /** How long after its removal or expiry an object's sequence number and tags are kept, at least. */
    public static final long TOMBSTONE_MICROS = TimeUnit.DAYS.toMicros(30);

    /** One write to forget looks at this many slots, which takes well under a millisecond. */
    static final int PART_SLOTS = 8 * Pages.PAGE_SLOTS;

    // Two slots for each entry, but many at a time, which is one stream from memory.
    private static final int ENTRIES_PER_SWEEP = 32;
    private static final int SLOTS_PER_SWEEP = 64;

    /** More than one, or a fleet of short-lived ids would outrun the sweep and the table would grow for ever. */
    private static final int SWEPT_SLOTS_PER_NEW_ID = 4;

    public final FollowedIds followed = new FollowedIds(this);
    public final TableFences fences = new TableFences(new TableFleet(this));
    public final TableSpaces spaces = new TableSpaces(this);

    /** The node whose copy this one stems from, until a comparison has confirmed it. No row depends on it. */
    public String clonedFrom = "";

    final int shard;
    final Pages pages = new Pages();
    final Versions versions = new Versions(pages::record);
    final TableFields fields = new TableFields();
    final Horizon horizon = new Horizon();
    final Losses losses = new Losses();
    final UnnotedRestores unnoted = new UnnotedRestores();
    final OwnWrites ownWrites = new OwnWrites();
    final IdIndex index;
    final LabelSetPool labelSets;
    final MarkKeys keys;
    final BitSet freeSlots = new BitSet();
    int slots;
    int ids;
    int sweepSlot;
    long applied;
    long snapshot;
    MarkClock markClock = MarkClock.START;

    /** That of the step under way. */
    long clockGapMicros;

    private int idsBeforeEntry;
    final MarkExpiry markExpiry = new MarkExpiry();

    /** The seed has no effect that can be seen from outside. */
    public Table(int shard, long hashSeed) {
        this.shard = shard;
        this.index = new IdIndex(pages, hashSeed);
        this.labelSets = new LabelSetPool(hashSeed);
        this.keys = new MarkKeys(hashSeed);
    }

    /** The number of the log's entries that have been applied. */
    public long applied() {
        return applied;
    }

    /** The last snapshot that applied an entry, made an event, or expired or prolonged a mark, or 0. */
    public long snapshot() {
        return Math.max(snapshot, fences.lastEvent());
    }

    public int ids() {
        return ids;
    }

    /** The memory that its data takes. An image takes less. */
    public long bytes() {
        return usedPageBytes()
                + labelSets.heldBytes()
                + keys.bytes()
                + versions.bytes()
                + fields.bytes()
                + horizon.bytes()
                + fences.bytes();
    }

    public TableSize size() {
        long spare = pages.bytes() - usedPageBytes();
        return TableSize.newBuilder()
                .setHeld(bytes() + spare + index.bytes() + keys.indexBytes() + markExpiry.bytes())
                .setSpare(spare)
                .setIndexed((long) ids * IndexBytes.OBJECT + labelSets.indexedBytes() + fields.indexedBytes())
                .setWeight(weight())
                .setMostKeys(keys.shares.largest())
                .setSnapshot(snapshot)
                .build();
    }

    /** The object, if it is present at this snapshot, which is no earlier than {@link #snapshot}. */
    public Optional<StoredObject> present(byte[] id, long atSnapshot) {
        int slot = index.find(id, 0, id.length);
        if (slot == IdIndex.ABSENT || !pages.record(slot).isPresent(atSnapshot)) {
            return Optional.empty();
        }
        return Optional.of(stored(slot, atSnapshot));
    }

    /** The same, if it has expired by then. */
    public Optional<StoredObject> expired(byte[] id, long atSnapshot) {
        int slot = index.find(id, 0, id.length);
        return slot == IdIndex.ABSENT || pages.record(slot).isPresent(atSnapshot)
                ? Optional.empty()
                : Optional.of(stored(slot, atSnapshot)).filter(StoredObject::getPlaced);
    }

    /** The same by its slot, present or not. */
    public StoredObject stored(int slot, long atSnapshot) {
        LabelSet set = labels(slot).at(markClock.timeAt(atSnapshot));
        return new LabelDraft(set).addTo(fields.addTo(versions.stored(slot, set.hasMarks()), slot), markClock);
    }

    /**
     * Expires the marks and keys that are due by a committed snapshot, up to which no further entry applies. The table
     * comes out the same whichever earlier snapshots it was told of, but the watcher is exact only at those.
     */
    public void reach(long committed, @Nullable ShardWatcher watcher) {
        keys.free(committed);
        if (markExpiry.expire(this, committed, watcher)) {
            snapshot = committed;
        }
    }

    /** Comes before each step, with or without rows. Takes the snapshot of the step before it. */
    public void onStep(long last, Step next) {
        if (next.getDownMicros() > 0) {
            reach(last, null); // A replay has not done so yet, and the downtime must save no mark that had expired.
            snapshot = markExpiry.isEmpty() ? snapshot : next.getSnapshot();
        }
        markClock = markClock.after(fences.upSince(), next);
        fences.onStep(last, next, markClock.timeAt(next.getSnapshot()), markClock.downMicros());
        keys.onStep(last, next, markClock);
        unnoted.onStep(next, ids > 0, fences.hasSeenAny());
        ownWrites.onStep(next, ids > 0);
        clockGapMicros = next.getClockGapMicros();
    }

    /** Comes before the step by which {@code recover} leaps from one snapshot to the other. Takes the cluster's former ids. */
    public void noteLoss(List<Long> clusters, long after, long until) {
        losses.all.add(LostTime.newBuilder()
                .addAllClusters(clusters)
                .setAfter(after)
                .setUntil(until)
                .setDownMicros(markClock.downMicros())
                .build());
    }

    /** Follows {@link #noteLoss} if that time may have had events. They then show as a gap. */
    public void noteLostEvents() {
        LostTime lost = losses.all.remove(losses.all.size() - 1);
        losses.all.add(lost.toBuilder().setLastEvent(fences.lastEvent()).build());
        fences.noteLostEvents(lost.getUntil() - 1);
    }

    public List<LostTime> lostTimes() {
        return Collections.unmodifiableList(losses.all);
    }

    /** How many objects lose a mark when the table reaches this snapshot. */
    public int expiring(long committed) {
        return markExpiry.countDue(markClock.timeAt(committed));
    }

    /** The caller closes it. */
    public TableImage image() {
        return new TableImage(this);
    }

    @Override
    public int slots() {
        return slots;
    }

    @Override
    public int lonE7(int slot, long atSnapshot) {
        return pages.takesMemory(slot) && ObjectRecord.isPresent(pages.chunk(slot), pages.at(slot), atSnapshot)
                ? ObjectRecord.lonE7(pages.chunk(slot), pages.at(slot))
                : ABSENT;
    }

    @Override
    public int latE7(int slot) {
        return pages.takesMemory(slot) ? ObjectRecord.latE7(pages.chunk(slot), pages.at(slot)) : 0;
    }

    @Override
    public void readReport(int slot, ObjectState into) {
        readRecord(slot, into);
        fields.read(slot, into.fields);
    }

    /** The same without the fields. */
    void readRecord(int slot, ObjectState into) {
        into.key = key(slot);
        ObjectRecord.readReport(pages.chunk(slot), pages.at(slot), into);
    }

    @Override
    public void readIdAndLabels(int slot, ObjectState into) {
        into.idBytes = pages.idBytes(slot);
        into.idOffset = pages.idOffset(slot);
        into.idLength = pages.idLength(slot);
        into.labels = labelSets.shown(labelsNumber(slot));
        if (SpacePrefix.length(into.idBytes, into.idOffset, into.idLength) > 0) {
            // Regions get the id as callers know it, and the space as a hidden tag.
            into.labels = SpacePrefix.labels(into.idBytes, into.idOffset, into.labels);
            into.idOffset += SpacePrefix.BYTES;
            into.idLength -= SpacePrefix.BYTES;
        }
    }

    /** No id whose slot it has freed reported after this snapshot. */
    long freedThrough() {
        return Math.max(horizon.goneBy(), spaces.clearedThrough);
    }

    int key(int slot) {
        return slot * Shards.COUNT + shard;
    }

    /** What a row's {@link GrowthLimit} limits. See {@link Growth}. */
    long weight() {
        return (long) ids * Growth.ID_WEIGHT
                + labelSets.weight()
                + labelSets.copiesWeight()
                + keys.weight()
                + versions.ties.weight()
                + fields.weight()
                + fences.weight();
    }

    /** Gives the row's id the lowest free slot, if none was found for it. */
    int slotFor(int found, Row row, byte[] bytes) {
        if (found != IdIndex.ABSENT) {
            return found;
        }
        int slot = freeSlots.nextSetBit(0);
        if (slot < 0) {
            slot = slots++;
        } else {
            freeSlots.clear(slot);
        }
        pages.occupy(slot, bytes, row.idOffset, row.idLength);
        index.add(slot);
        ids++;
        spaces.count(slot, 1);
        if (row.follows(RowRule.HORIZON_OF_REUSED_IDS)) {
            versions.setEarlierLivesEnd(slot, horizon.earlierLivesEnd(row, bytes));
        }
        followed.onNewId(slot);
        return slot;
    }

    /** This and the next two also take {@link IdIndex#ABSENT}. */
    boolean isPresent(int found) {
        return found != IdIndex.ABSENT && pages.record(found).isPresent(snapshot);
    }

    /** Callers also see an object that has expired, while it waits to leave a fence. */
    boolean isPresentOrMember(int found) {
        return isPresent(found) || fences.visitCountOf(found) > 0;
    }

    LabelSet labels(int found) {
        return labelSets.get(labelsNumber(found));
    }

    int labelsNumber(int found) {
        return found == IdIndex.ABSENT ? LabelSetPool.EMPTY : ObjectRecord.labels(pages.chunk(found), pages.at(found));
    }

    /** Returns whether that changed the tags or the marks. */
    boolean setLabels(int slot, LabelSet after) {
        boolean shows = !after.showsTheSameAs(labels(slot));
        replaceLabels(slot, labelSets.hold(after), after.due());
        return shows;
    }

    /** Takes the number of a set that is held for the slot, and when its first mark expires. */
    void replaceLabels(int slot, int number, long due) {
        beforeChange(slot);
        labelSets.release(labelsNumber(slot));
        ObjectRecord.setLabels(pages.chunk(slot), pages.at(slot), number);
        markExpiry.onChange(slot, due);
    }

    /** Sets the labels of an object that stays where it is, and tells the watcher if that shows at this time. */
    void relabel(int slot, LabelSet after, long micros, @Nullable ShardWatcher watcher) {
        if (setLabels(slot, after)) {
            tellLabels(slot, micros, watcher);
        }
    }

    void tellLabels(int slot, long micros, @Nullable ShardWatcher watcher) {
        int lonE7 = lonE7(slot, micros);
        if (watcher != null && lonE7 != ABSENT) {
            watcher.placed(key(slot), true, true, lonE7, latE7(slot));
        }
    }

    /** See {@link OwnWrites}. */
    void noteOwnWrite(int slot) {
        ownWrites.add(spaces.of(slot), snapshot, snapshot);
    }

    /** Comes before every change of a record that is in use. */
    void beforeChange(int slot) {
        pages.beforeChange(slot);
        followed.onWritten(slot);
    }

    /** If not, {@link #beforeChange} does nothing. */
    boolean announcesChanges() {
        return pages.isImaged() || followed.hasAny();
    }

    void beginEntries(long committed, @Nullable ShardWatcher watcher) {
        reach(committed, watcher);
        fences.beginRows();
        snapshot = committed;
        idsBeforeEntry = ids;
    }

    /** Takes a row with the entry's format. */
    void endEntry(Row row) {
        applied++;
        sweep(
                row,
                (applied % ENTRIES_PER_SWEEP == 0 ? SLOTS_PER_SWEEP : 0)
                        + (ids - idsBeforeEntry) * SWEPT_SLOTS_PER_NEW_ID);
        idsBeforeEntry = ids;
    }

    /** Looks at the next slots in turn, and frees those whose object has long been gone. */
    private void sweep(Row row, int count) {
        for (int i = Math.min(count, slots); i > 0; i--) {
            sweepSlot = sweepSlot + 1 < slots ? sweepSlot + 1 : 0;
            freeIfGone(row, sweepSlot, snapshot - TOMBSTONE_MICROS);
        }
    }

    /** Frees a space's slots in one part whose object has been gone since before that time. Returns whether the part exists. */
    boolean forget(Row row, int space, long part, long goneBefore) {
        for (long slot = part * PART_SLOTS; slot < Math.min(slots, (part + 1) * PART_SLOTS); slot++) {
            if (spaces.of((int) slot) == space) {
                freeIfGone(row, (int) slot, goneBefore);
            }
        }
        return part * PART_SLOTS < slots;
    }

    private long usedPageBytes() {
        return pages.bytes() * ids / Math.max(1, pages.heldSlots());
    }

    /** An id with marks or their fields stays, since they are another service's data. */
    private void freeIfGone(Row row, int slot, long goneBefore) {
        ObjectRecord record = pages.recordOrBlank(slot);
        if (record.goneSince() >= goneBefore
                || labels(slot).hasMarks()
                || fields.marked.has(slot)
                || fences.isVisiting(slot)
                || labels(slot).keptFrom() >= goneBefore) {
            return;
        }
        horizon.add(row, record, Math.max(record.goneSince(), labels(slot).keptFrom()), slots);
        free(slot);
    }

    void free(int slot) {
        spaces.count(slot, -1);
        versions.free(slot);
        fields.clear(slot);
        labelSets.release(labelsNumber(slot));
        index.remove(slot);
        pages.free(slot);
        freeSlots.set(slot);
        ids--;
        pages.shrink(slot, freeSlots, slots);
    }
}
