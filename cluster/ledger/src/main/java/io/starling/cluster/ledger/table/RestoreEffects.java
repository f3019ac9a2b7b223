package io.starling.cluster.ledger.table;

import io.starling.api.rows.FieldSet;
import io.starling.api.v1.Forget;
import io.starling.api.v1.MarkKey;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.WriteDetail;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.catalog.Lineage;
import io.starling.cluster.ledger.fences.Testimony;
import io.starling.cluster.ledger.table.Versions.Part;
import io.starling.cluster.rows.EarlierRows;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowRule;
import io.starling.model.ObjectState;
import io.starling.model.SpacePrefix;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What it means to put back an exported object or key. */
final class RestoreEffects {
    private final Exceptions exceptions;
    private final ReportEffects reports;
    private final @Nullable ShardWatcher watcher;

    RestoreEffects(Exceptions exceptions, ReportEffects reports, @Nullable ShardWatcher watcher) {
        this.exceptions = exceptions;
        this.reports = reports;
        this.watcher = watcher;
    }

    /** Takes the slot of the row's id, or {@link IdIndex#ABSENT}. It has the fences judge the result. */
    void restore(Table table, int found, Row row, byte[] bytes) {
        StoredObject stored = EarlierRows.stored(row, bytes);
        Losses.Rank rank = table.losses.rank(stored, table.markClock);
        if (row.follows(RowRule.TRANSLATED_BACKUPS)) {
            stored = BackupTimes.translate(stored, table);
        }
        boolean losesSources = rank.outdates() > 0 && stored.getSourcesCount() + stored.getPartialSourcesCount() > 0;
        if (losesSources || (!stored.hasKey() && !(stored.hasBackup() && row.follows(RowRule.BACKUPS_JOIN)))) {
            table.unnoted.add(row, SpacePrefix.spaceOf(bytes, row.idOffset, row.idLength), table.snapshot);
        }
        if (stored.hasKey()) {
            restoreKey(table, row, bytes, stored.getKey());
        } else if (row.follows(RowRule.BACKUPS_JOIN)) {
            if (!handOver(table, found, row, stored)) {
                exceptions.refuse();
                return;
            }
            Standing standing = Standing.of(
                    stored,
                    new LabelDraft(table.labels(found)).provenance,
                    table.spaces.ancestorsOf(SpacePrefix.spaceOf(bytes, row.idOffset, row.idLength)),
                    table.losses);
            join(table, found, row, bytes, new Restoration(table, found, row, bytes, stored, standing, rank));
            return;
        } else if (isForgotten(table, found, row, bytes, stored)) {
            exceptions.conflict(WriteDetail.Reason.FORGOTTEN, table.snapshot);
        } else {
            merge(table, found, row, bytes, stored, rank);
        }
        table.fences.afterRestore(
                table.index.find(bytes, row.idOffset, row.idLength), stored, Testimony.UNORDERED, null);
    }

    /** See {@link Kinship#asOfStem}. Returns false if the table has no room to note that. */
    private static boolean handOver(Table table, int found, Row row, StoredObject stored) {
        if (found == IdIndex.ABSENT || !row.follows(RowRule.PROVED_RESTORES)) {
            return true;
        }
        var kinship = new Kinship(table, table.spaces.of(found), stored);
        Optional<LabelSet> labels = kinship.asOfStem(found);
        boolean fits = labels.isEmpty() || Growth.allows(table, found, row, labels.get(), 0);
        if (fits) {
            labels.ifPresent(noted -> kinship.handOver(found, noted));
        }
        return fits;
    }

    private void join(Table table, int found, Row row, byte[] bytes, Restoration restoration) {
        if (!restoration.isIdle()) {
            if (!restoration.fits()) {
                exceptions.refuse();
                return;
            }
            restoration.save(table.slotFor(found, row, bytes), this, watcher);
        }
        switch (restoration.verdict) {
            case FORGOTTEN -> exceptions.conflict(WriteDetail.Reason.FORGOTTEN, table.snapshot);
            case REUSED -> exceptions.conflict(WriteDetail.Reason.REUSED, table.snapshot);
            case MARKS_LEFT_OUT -> exceptions.give(Outcome.CONFLICT, table.snapshot);
            case DISPUTED -> exceptions.conflict(WriteDetail.Reason.DISPUTED, table.snapshot);
            case JOINED -> {
                if (restoration.isIdle()) {
                    exceptions.give(Outcome.DUPLICATE, table.snapshot);
                } else if (!restoration.moves
                        && found != IdIndex.ABSENT
                        && table.pages.record(found).state() != ObjectRecord.UNREPORTED) {
                    exceptions.passOver(restoration.isStored(), table.pages.record(found), table.snapshot);
                }
            }
        }
    }

    /**
     * Follows all objects of a backup, for one part of the table. What came from its ancestors, but has not been seen in it, had ended and
     * been forgotten.
     */
    void conclude(Table table, Row row, byte[] bytes, Forget forget) {
        StoredObject given = forget.getRestored();
        StoredObject nothing = StoredObject.newBuilder()
                .setCluster(given.getCluster())
                .setBackup(given.getBackup())
                .addAllAncestors(given.getAncestorsList())
                .setTarget(given.getTarget())
                .build();
        int space = SpacePrefix.spaceOf(bytes, row.idOffset, row.idLength);
        if (forget.getAsks()) {
            tell(
                    Standing.of(
                            nothing,
                            new LabelDraft(LabelSet.EMPTY).provenance,
                            table.spaces.ancestorsOf(space),
                            table.losses),
                    table);
            return;
        }
        boolean doubts = false;
        long from = Integer.toUnsignedLong(forget.getPart()) * Table.PART_SLOTS;
        int[] slots = LongStream.range(from, Math.min(table.slots, from + Table.PART_SLOTS))
                .mapToInt(Math::toIntExact)
                .filter(slot -> !table.freeSlots.get(slot) && table.spaces.of(slot) == space)
                .toArray();
        for (int slot : slots) {
            handOver(table, slot, row, nothing); // Without room for that, the command names the object.
            Standing standing = standingOfLack(nothing, table, slot, row);
            doubts |= standing == Standing.PERHAPS_LATER;
            if (standing != Standing.LATER) {
                continue;
            } else if (!table.fences.hasTimeFor(slot) || !table.fences.settle(slot)) {
                exceptions.refuseAsBusy();
                return;
            }
            table.fences.beforeChange(slot);
            StoredObject ended = Standing.asSuccessorOf(new LabelDraft(table.labels(slot)).provenance, nothing);
            new Restoration(table, slot, row, bytes, ended, Standing.LATER, table.losses.rank(ended, table.markClock))
                    .save(slot, this, watcher);
        }
        table.fences.onRestoreEnded(space, from, slots);
        if (!Lineage.of(nothing.getTarget()).covers(nothing.getBackup())) {
            table.spaces.addAncestors(space, Standing.lineageOf(nothing));
        }
        if (from >= table.slots) {
            exceptions.give(Outcome.CONFLICT, table.snapshot);
        } else if (doubts) {
            exceptions.conflict(WriteDetail.Reason.DISPUTED, table.snapshot);
        }
    }

    private void tell(Standing standing, Table table) {
        if (standing == Standing.OWN || standing.isOutdated()) {
            exceptions.give(standing == Standing.OWN ? Outcome.DUPLICATE : Outcome.CONFLICT, table.snapshot);
        }
    }

    /** It is known unless the backup lacks the object. */
    private static Standing standingOfLack(StoredObject backup, Table table, int slot, Row row) {
        Provenance from = new LabelDraft(table.labels(slot)).provenance;
        Standing standing = from.seenIn.covers(backup.getBackup())
                ? Standing.KNOWN
                : Standing.of(backup, from, Lineage.NONE, table.losses);
        // It has been written here, but nothing shows that this came after its end there.
        boolean isUnproved = row.follows(RowRule.PROVED_RESTORES)
                && table.isPresentOrMember(slot)
                && !table.pages.record(slot).isRestored()
                && table.pages.record(slot).applied() < backup.getBackup().getSnapshot();
        return standing == Standing.LATER && isUnproved ? Standing.PERHAPS_LATER : standing;
    }

    /** As {@link #restoreReport}, but a backup without a report takes the stored one away. */
    void replaceReport(Table table, int slot, Row row, StoredObject stored, boolean labelsChanged) {
        restoreReport(table, slot, row, stored, labelsChanged);
        if (!stored.hasSeq()) {
            reports.unplace(table, slot, Row.ofTheTable(), 0);
            table.pages.record(slot).unreport();
        }
    }

    /** For rows below level 6. Of the report, its tags and its fields the newer stays. The file's marks and their fields join those of the object's own that it does not outdate. */
    private void merge(Table table, int found, Row row, byte[] bytes, StoredObject stored, Losses.Rank rank) {
        // An object that has never reported is older than any report.
        int order = found == IdIndex.ABSENT
                ? 1
                : table.pages.record(found).compareTo(stored.hasSeq() ? stored.getEpoch() : -1, stored.getSeq());
        // A later removal takes the marks with it.
        if (order < 0 && table.pages.record(found).state() == ObjectRecord.REMOVED) {
            exceptions.passOver(false, table.pages.record(found), table.snapshot);
            return;
        }
        boolean versioned = row.follows(RowRule.VERSIONED_LABELS);
        Version ofTags = table.versions.of(Part.TAGS, found);
        StoredObject left = versioned ? withoutMarksBefore(table.versions.ofLastRemoval(found), stored) : stored;

        var labels = new LabelDraft(table.labels(found));
        if (versioned) {
            labels.spellOutVersions(table.versions.of(Part.MARKS, found));
            left.getMarksList().forEach(name -> labels.raiseVersion(name, Version.ofMark(stored, name)));
        }
        boolean dropsForgotten = stored.getMarksCount() + stored.getMarkFieldsCount() > 0
                && isBehindHorizon(table, row, bytes, stored, Version.NONE);
        boolean allMarks = labels.addMarksOf(left, rank, table, dropsForgotten);
        MarkFields markFields = table.fields.ofMarks(found);
        allMarks &= markFields.addThoseOf(stored, rank, table.versions.ofLastRemoval(found), labels, dropsForgotten);
        boolean setsFields = Version.ofFields(stored).isAfter(table.versions.ofFields(found));
        FieldSet fields = setsFields ? FieldSet.of(stored.getFields()) : new FieldSet();
        Version ofMarks = labels.takeNewestVersion();
        if (versioned ? Version.ofTags(stored).isAfter(ofTags) : order > 0) {
            labels.setTags(stored.getTagsList());
        }
        if (order > 0 && table.isPresent(found) && (!stored.getPlaced() || expires(stored) <= table.snapshot)) {
            labels.keepFrom(table.snapshot);
        }
        LabelSet after = labels.build();
        long fieldsWeight = table.fields.reported.weightOfChange(found, fields)
                + table.fields.marked.weightOfChange(found, markFields.values());
        if (!Growth.allows(table, found, row, after, fieldsWeight)
                || (order > 0 && stored.getPlaced() && !Growth.allowsPlace(table, found, row))) {
            exceptions.refuse();
            return;
        }

        int slot = table.slotFor(found, row, bytes);
        boolean shows = table.setLabels(slot, after);
        shows |= markFields.saveTo(table.fields.marked, slot);
        if (setsFields) {
            shows |= !table.fields.reported.hasJust(slot, fields);
            table.fields.reported.set(slot, fields);
        }
        if (order > 0) {
            restoreReport(table, slot, row, stored, shows);
        } else if (shows) {
            table.tellLabels(slot, table.snapshot, watcher);
        }
        if (setsFields && (stored.hasFields() || stored.hasFieldsVersion())) {
            table.versions.setFields(slot, Version.ofFields(stored));
        }
        if (versioned) {
            table.versions.set(Part.TAGS, slot, ofTags.max(Version.ofTags(stored)));
            table.versions.set(Part.MARKS, slot, ofMarks);
        }
        if (!allMarks) {
            exceptions.give(Outcome.CONFLICT, table.snapshot);
        } else if (order <= 0) {
            ObjectRecord record = table.pages.record(slot);
            exceptions.passOver(order == 0 && isAtTheSamePlace(record, stored), record, table.snapshot);
        }
    }

    private static StoredObject withoutMarksBefore(Version removal, StoredObject stored) {
        List<String> left = stored.getMarksList().stream()
                .filter(name -> !removal.isAfter(Version.ofMark(stored, name)))
                .toList();
        return left.size() == stored.getMarksCount()
                ? stored
                : stored.toBuilder().clearMarks().addAllMarks(left).build();
    }

    static boolean isAtTheSamePlace(ObjectRecord record, StoredObject stored) {
        return stored.getPlaced()
                ? record.isPlacedAt(stored.getLonE7(), stored.getLatE7())
                : record.state() == ObjectRecord.REMOVED;
    }

    /** Whether it would bring back a place, tags or fields that the table may have ended and forgotten since the export. */
    private static boolean isForgotten(Table table, int found, Row row, byte[] bytes, StoredObject stored) {
        if (!stored.getPlaced() || stored.getRevive()) {
            return false;
        }
        Version version = Version.ofReport(stored);
        boolean bringsBack;
        if (found == IdIndex.ABSENT) {
            bringsBack = true;
        } else if (table.pages.record(found).state() == ObjectRecord.PLACED) {
            bringsBack = (stored.getTagsCount() > 0
                            && table.versions.of(Part.TAGS, found).equals(Version.NONE))
                    || (stored.hasFields() && table.versions.ofFields(found).equals(Version.NONE));
        } else {
            bringsBack = version.isAfter(table.pages.record(found).version());
        }
        return bringsBack && isBehindHorizon(table, row, bytes, stored, version);
    }

    static boolean isBehindHorizon(Table table, Row row, byte[] bytes, StoredObject stored, Version version) {
        long exported = BackupTimes.exported(stored);
        // The releases that kept no trace had no spaces either.
        boolean untraced = exported < table.horizon.untracedUntil()
                && SpacePrefix.spaceOf(bytes, row.idOffset, row.idLength) == SpacePrefix.DEFAULT;
        return row.follows(RowRule.HORIZON)
                && (untraced || table.horizon.hides(row, bytes, Horizon.Of.BACKUP, exported, version));
    }

    void restoreReport(Table table, int slot, Row row, StoredObject stored, boolean labelsChanged) {
        row.epoch = stored.getEpoch();
        row.seq = stored.getSeq();
        long applied = Math.min(stored.getReported(), table.snapshot);
        if (stored.getPlaced()) {
            row.lonE7 = stored.getLonE7();
            row.latE7 = stored.getLatE7();
            row.speedMicros = stored.hasSpeedMicros() ? stored.getSpeedMicros() : ~stored.getDerivedSpeedMicros();
            row.headingE7 = stored.hasHeadingE7() ? stored.getHeadingE7() : ObjectState.NO_HEADING;
            row.fixTime = stored.hasFixTime() ? Math.min(stored.getFixTime(), Row.NO_FIX_TIME) : Row.NO_FIX_TIME;
            reports.place(table, slot, row, applied, expires(stored), labelsChanged);
        } else if (stored.hasSeq()) {
            reports.unplace(table, slot, row, applied);
        }
    }

    static long expires(StoredObject stored) {
        return stored.getExpires() == 0 ? ObjectState.NEVER : stored.getExpires();
    }

    void restoreKey(Table table, Row row, byte[] bytes, MarkKey key) {
        Malformed.unless(
                key.getOutcome() != Outcome.UNRECOGNIZED && key.getReason() != WriteDetail.Reason.UNRECOGNIZED,
                "a key's outcome is out of range");
        byte[] name = MarkKeys.name(bytes, row.idOffset, row.idLength, key.getKeyBytes());
        MarkKeys.FirstUse known = table.keys.find(name, table.snapshot);
        long snapshot = Math.min(key.getSnapshot(), table.snapshot);
        if (known != null) {
            exceptions.give(Outcome.DUPLICATE, known.snapshot());
        } else if (Growth.allowsKey(table, row, Growth.weightOfKey(name.length))) {
            long note = row.follows(RowRule.WHOLE_KEYS) ? key.getNote() : 0;
            table.keys.add(
                    name, new MarkKeys.FirstUse(snapshot, key.getOutcome(), key.getReason(), key.getOperation(), note));
        } else {
            exceptions.refuse();
        }
    }
}
