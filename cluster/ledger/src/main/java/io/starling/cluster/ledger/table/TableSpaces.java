package io.starling.cluster.ledger.table;

import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.catalog.Lineage;
import io.starling.cluster.ledger.catalog.Spaces;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowRule;
import io.starling.cluster.wire.ShardIds;
import io.starling.cluster.wire.SpaceAncestors;
import io.starling.cluster.wire.Step;
import io.starling.model.Limits;
import io.starling.model.SpacePrefix;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Counts a table's ids by space, and clears away those of deleted spaces. Images hold no counts: those follow from the
 * ids, and the step's number says which slots are swept.
 */
public final class TableSpaces {
    /** So the largest space goes no faster than a fleet of its size reports. This is part of the disk format. */
    private static final int SLOTS_PER_STEP = 128;

    private static final long GONE_MICROS = TimeUnit.SECONDS.toMicros(Limits.LEAST_GONE_SECONDS);

    private final Table table;
    private final Int2IntOpenHashMap ids = new Int2IntOpenHashMap();

    /** Those with a limit whose count has changed since {@link #takeNews}. */
    private final IntOpenHashSet news = new IntOpenHashSet(0);

    /** By space, the backups that have been restored in full. */
    private final Map<Integer, Lineage> ancestors = new TreeMap<>();

    /** No id that it has cleared away from level 7 on reported after this snapshot. Older handles may stand for one. */
    long clearedThrough;

    private Spaces catalog = new Spaces();
    private long step;
    private long changedAt;
    private boolean mayHaveDeleted = true;

    TableSpaces(Table table) {
        this.table = table;
    }

    /** Comes before the rows of each step, also in a replay. The catalog has applied the step's common rows. */
    public void beforeRows(Spaces spaces, Step next, boolean hasCommonRows, Applier applier) {
        catalog = spaces;
        step = next.getNumber();
        if (mayHaveDeleted || hasCommonRows) {
            mayHaveDeleted = ids.keySet().intStream().anyMatch(space -> spaces.isDeletedBy(space, step));
        }
        if (mayHaveDeleted) {
            int from = (int) (step % ((table.slots - 1) / SLOTS_PER_STEP + 1)) * SLOTS_PER_STEP;
            for (int slot = from; slot < Math.min(table.slots, from + SLOTS_PER_STEP); slot++) {
                if (spaces.isDeletedBy(of(slot), step)) {
                    sweep(slot, next, applier);
                }
            }
        }
    }

    /** All counts, unless they are as they were at that snapshot. */
    public ShardIds.Builder since(long snapshot) {
        return changedAt > snapshot
                ? counts(ids.keySet()).setWhole(true)
                : ShardIds.newBuilder().setShard(table.shard);
    }

    public boolean hasNews() {
        return !news.isEmpty();
    }

    public ShardIds.Builder takeNews() {
        ShardIds.Builder taken = counts(news);
        news.clear();
        return taken;
    }

    /** A free slot counts as of {@code default}. */
    int of(int slot) {
        ObjectRecord record = table.pages.recordOrBlank(slot);
        return SpacePrefix.spaceOf(record.page, record.at + ObjectRecord.ID, record.idLength());
    }

    /** The slot holds its id. */
    void count(int slot, int more) {
        int space = of(slot);
        if (ids.addTo(space, more) + more == 0) {
            ids.remove(space);
        }
        if (catalog.hasMaxIds(space)) {
            news.add(space);
        }
        onChanged();
    }

    Lineage ancestorsOf(int space) {
        return ancestors.getOrDefault(space, Lineage.NONE);
    }

    void addAncestors(int space, Lineage more) {
        ancestors.keySet().removeIf(each -> catalog.isDeletedBy(each, step));
        ancestors.merge(space, more, Lineage::with);
    }

    List<SpaceAncestors> saveAncestors() {
        return ancestors.entrySet().stream()
                .map(each -> SpaceAncestors.newBuilder()
                        .setSpace(each.getKey())
                        .addAllBackups(each.getValue().backups())
                        .build())
                .toList();
    }

    void loadAncestors(List<SpaceAncestors> saved) {
        saved.forEach(each -> ancestors.put(each.getSpace(), new Lineage(each.getBackupsList())));
    }

    void onChanged() {
        changedAt = table.snapshot;
    }

    /** If not, no object {@link #hasEnded}. */
    boolean mayHaveDeleted() {
        return mayHaveDeleted;
    }

    /** Whether the row is to be refused since the object in this slot is of a deleted space. */
    boolean hasEnded(int slot, Row row) {
        return mayHaveDeleted && row.follows(RowRule.DELETED_AT_ONCE) && catalog.isDeletedBy(of(slot), step);
    }

    /** Whether the row's space is deleted, or has no place for the row's id. */
    boolean refuses(int found, Row row, byte[] bytes) {
        int space = SpacePrefix.spaceOf(bytes, row.idOffset, row.idLength);
        return (space != SpacePrefix.DEFAULT && catalog.isDeletedBy(space, step))
                || (found == IdIndex.ABSENT && ids.get(space) >= row.mostIds);
    }

    /** A slot is freed only long after its object has left the results, which name it by that slot. */
    private void sweep(int slot, Step next, Applier applier) {
        long snapshot = next.getSnapshot();
        ObjectRecord record = table.pages.record(slot);
        // A restore may have backdated the removal.
        long gone = Math.max(
                record.applied(),
                next.getLevel() >= Level.EIGHT ? table.labels(slot).keptFrom() : 0);
        if (record.state() != ObjectRecord.REMOVED) {
            table.snapshot = snapshot;
            applier.erase(table, slot);
        } else if (gone < snapshot - GONE_MICROS && !table.fences.isVisiting(slot)) {
            table.snapshot = snapshot;
            if (next.getLevel() >= Level.SEVEN) {
                clearedThrough = Math.max(clearedThrough, gone);
            }
            table.setLabels(slot, LabelSet.EMPTY);
            int space = of(slot);
            table.free(slot);
            if (!ids.containsKey(space)) {
                table.ownWrites.forget(space);
            }
        }
    }

    private ShardIds.Builder counts(IntSet spaces) {
        var counts = ShardIds.newBuilder().setShard(table.shard);
        spaces.forEach((int space) -> counts.addSpaces(space).addIds(ids.get(space)));
        return counts;
    }
}
