package io.starling.cluster.ledger.table;

import com.google.protobuf.MessageLite;
import io.starling.api.Fields;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.fences.FenceImage;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.wire.LabelRecord;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A hash of a table as it was at one moment, worked out a slice at a time while the table goes on.
 *
 * <p>It covers what callers can see of each id. From level 6 on it also covers the keys, versions and dropped names, which
 * decide later writes. It leaves out how all that is stored. Right copies differ in their bytes, since each
 * numbers its own sets of labels, and one may have loaded an earlier release's checkpoint where another replayed the log.
 */
public final class TableDigest implements AutoCloseable {
    /** A run of keys takes about as long as so many slots. */
    private static final int SLOTS_PER_KEY_RUN = 512;

    private final TableImage image;
    private final MarkClock clock;
    private final Int2LongOpenHashMap ofLabels = new Int2LongOpenHashMap();
    private final Fields field = new Fields();

    /** Null below level 6. */
    private final @Nullable Versions versions;

    private final int level;
    private final int keyRuns;
    private int keyRun;
    private int slot;
    private long digest;

    /** The table must have reached its last step, so that no expired mark is left in it. */
    public TableDigest(Table table, int level) {
        this.level = level;
        image = TableImage.withoutVersions(table);
        versions = level >= Level.SIX ? table.versions.frozen(image::record) : null;
        keyRuns = level >= Level.SIX ? image.keyRuns() : 0;
        clock = table.markClock;
        digest = image.fences.head.getSerializedSize() == 0 ? 0 : hash(image.fences.head);
        digest += image.fences.digestOfDeferred();
    }

    /** Takes in so many slots at most, and returns how many it took. */
    public int advance(int mostSlots) {
        int count = Math.min(mostSlots, image.slots() - slot);
        for (int end = slot + count; slot < end; slot++) {
            if (slot % FenceImage.PAGE_SLOTS == 0) {
                digest += image.fences.digestFrom(slot);
            }
            ObjectRecord record = image.record(slot);
            if (record.state() != ObjectRecord.FREE) {
                long labels = ofLabels.computeIfAbsent(record.labels(), this::hashLabels);
                digest += record.digest(image.fields.digest(
                        slot, labels + slot + (versions == null ? 0 : hashVersions(versions, record))));
            }
        }
        for (; count < mostSlots && keyRun < keyRuns; count += SLOTS_PER_KEY_RUN) {
            image.keys(keyRun++, 0).forEach(key -> digest += HashCommon.mix(hash(key.stored()) + key.space()));
        }
        return Math.min(count, mostSlots);
    }

    public boolean isWhole() {
        return slot == image.slots() && keyRun == keyRuns;
    }

    public long value() {
        return digest;
    }

    @Override
    public void close() {
        image.close();
    }

    /** Where each object has a set of its own, to parse them all would stop the ledger for a tenth of a second at a time. */
    private long hashLabels(int number) {
        LabelSet set = image.labelSet(number);
        long hash = set.hashOfShown();
        for (set.openRest(field); field.next(); ) {
            switch (field.number()) {
                case LabelRecord.MARK_EXPIRES_FIELD_NUMBER ->
                    hash = HashCommon.mix(hash + clock.snapshotAt(field.value()));
                case LabelRecord.MARK_HOLDERS_FIELD_NUMBER, LabelRecord.MARK_VERSIONS_FIELD_NUMBER ->
                    hash = hashField(hash);
                default -> hash = versions == null ? hash : hashField(hash);
            }
        }
        return hash;
    }

    private long hashField(long seed) {
        return IdBytes.longHash(field.bytes(), field.fieldStart(), field.end() - field.fieldStart(), seed);
    }

    private long hashVersions(Versions all, ObjectRecord record) {
        long hash = extend(all.earlierLivesEnd(slot), all.of(Versions.Part.TAGS, slot));
        hash = extend(extend(hash, all.ofFields(slot)), all.ofLastRemoval(slot));
        if (image.labelSet(record.labels()).hasMarks()) {
            hash = extend(hash, all.of(Versions.Part.MARKS, slot));
        }
        if (level >= Level.SEVEN) {
            hash = HashCommon.mix(hash + all.hashOfUsed(slot));
        }
        Ties ties = all.ties.of(slot);
        return ties.equals(Ties.NONE) ? hash : hash + hash(ties.stored());
    }

    private static long extend(long hash, Version version) {
        return HashCommon.mix(HashCommon.mix(hash + version.epoch()) + version.seq());
    }

    private static long hash(MessageLite part) {
        byte[] bytes = part.toByteArray();
        return IdBytes.longHash(bytes, 0, bytes.length, 0);
    }
}
