package io.starling.cluster.ledger.table;

import com.google.common.collect.Sets;
import io.starling.api.v1.BackupId;
import io.starling.cluster.ledger.catalog.Lineage;
import io.starling.cluster.wire.LabelRecord;
import io.starling.cluster.wire.LabelRecord.Claim;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Which of an object's marks are from backups, and which this cluster has written. The objects of one backup all have the same. */
final class Provenance {
    /** This is part of the disk format. */
    private static final int MOST_SETTLED = 16;

    /** The backups that its data are from. A backup that covers them all replaces those data. */
    Lineage sources;

    /** Further ones that had the id, but nothing new. */
    Lineage seenIn;

    /** The names, held or ended, that this cluster has written. Without sources all are, and none is listed. */
    final Set<String> ownMarks;

    final Set<String> ownFields;

    /** Those of its own that may instead be from {@link UnnotedRestores}. */
    final Set<String> unsureMarks;

    final Set<String> unsureFields;

    /** For the marks whose expiries came to its sources from further backups. */
    final Map<String, BackupId> expiryOrigins = new TreeMap<>();

    /** Whether an object with sources has had a mark here. */
    boolean marked;

    /** Whether the last backup with news of it was named, as a repeat of that must be. */
    boolean disputed;

    /** Claims that a backup may have, and that their holders have released or renewed here. */
    final List<Claim> settled;

    Provenance(LabelRecord record) {
        LabelRecord.Restored restored = record.getRestored();
        sources = new Lineage(restored.getSourcesList());
        seenIn = new Lineage(restored.getSeenInList());
        ownMarks = new TreeSet<>(restored.getOwnMarksList());
        ownFields = new TreeSet<>(restored.getOwnFieldsList());
        unsureMarks = new TreeSet<>(restored.getUnsureMarksList());
        unsureFields = new TreeSet<>(restored.getUnsureFieldsList());
        restored.getExpiryOriginsList().forEach(each -> expiryOrigins.put(each.getName(), each.getBackup()));
        marked = restored.getMarked();
        disputed = restored.getDisputed();
        settled = new ArrayList<>(record.getSettledList());
    }

    boolean isOwn(String mark) {
        return sources.isEmpty() || ownMarks.contains(mark);
    }

    boolean isOwnField(String name) {
        return sources.isEmpty() || ownFields.contains(name);
    }

    /** All that this cluster has written is in that backup of its own, and counts as having come from there. */
    void disown(BackupId backup) {
        sources = sources.with(Lineage.of(backup));
        ownMarks.clear();
        ownFields.clear();
        settled.clear();
        marked = false;
    }

    /** A backup of the cluster that set a mark's expiry, if that is another one and known. */
    Optional<BackupId> originOfExpiry(String mark) {
        return isOwn(mark)
                ? Optional.empty()
                : Optional.ofNullable(expiryOrigins.getOrDefault(
                        mark, sources.backups().size() == 1 ? sources.backups().get(0) : null));
    }

    boolean hasSettled(String name, String holder) {
        return settled.contains(claim(name, holder));
    }

    /** Returns false if there is no room for it. */
    boolean settle(String name, String holder) {
        return hasSettled(name, holder) || (settled.size() < MOST_SETTLED && settled.add(claim(name, holder)));
    }

    void addTo(LabelRecord.Builder record) {
        if (!sources.isEmpty()) {
            record.getRestoredBuilder()
                    .addAllSources(sources.backups())
                    .addAllSeenIn(seenIn.without(sources).backups())
                    .addAllOwnMarks(ownMarks)
                    .addAllOwnFields(ownFields)
                    .addAllUnsureMarks(Sets.intersection(unsureMarks, ownMarks))
                    .addAllUnsureFields(Sets.intersection(unsureFields, ownFields))
                    .setMarked(marked)
                    .setDisputed(disputed);
            expiryOrigins.forEach((name, backup) -> record.getRestoredBuilder()
                    .addExpiryOriginsBuilder()
                    .setName(name)
                    .setBackup(backup));
        }
        record.addAllSettled(settled);
    }

    private static Claim claim(String name, String holder) {
        return Claim.newBuilder().setName(name).setHolder(holder).build();
    }
}
