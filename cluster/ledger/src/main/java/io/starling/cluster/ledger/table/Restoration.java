package io.starling.cluster.ledger.table;

import io.starling.api.rows.FieldSet;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredObjectOrBuilder;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.catalog.Lineage;
import io.starling.cluster.ledger.fences.Testimony;
import io.starling.cluster.ledger.fences.Traits;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowRule;
import io.starling.model.SpacePrefix;
import org.jspecify.annotations.Nullable;

/** Puts one object of a backup back, from level 6 on. */
final class Restoration {
    enum Verdict {
        JOINED,
        /** Nothing is put back, since it may all have ended. */
        FORGOTTEN,
        /** Nothing is put back, since the table may have another object with its id. */
        REUSED,
        MARKS_LEFT_OUT,
        DISPUTED
    }

    final Verdict verdict;

    /** Whether the backup's report or removal replaces the stored one. */
    final boolean moves;

    private final Table table;
    private final int found;
    private final Row row;
    private final StoredObject stored;
    private final Join join;
    private final boolean isNewer;

    /** Whether the backup's reports and removals count as this object's. */
    private final boolean takes;

    /** Whether the object will have only what other spaces' backups have reported. */
    private final boolean restored;

    /** Whether its reported data give way as a whole, whatever their versions. */
    private final boolean anew;

    private final Testimony testimony;

    /** Whether it puts back what the space had once, which counts as its own writes. */
    private final boolean revives;

    /** Works out the result, and changes nothing. The row's id is in the bytes, and has this slot or {@link IdIndex#ABSENT}. */
    Restoration(
            Table table, int found, Row row, byte[] bytes, StoredObject stored, Standing standing, Losses.Rank rank) {
        this.table = table;
        this.found = found;
        this.row = row;
        this.stored = stored;
        Version held = found == IdIndex.ABSENT ? Version.NONE : record().version();
        boolean wasRestored = found == IdIndex.ABSENT || record().isRestored();
        isNewer = found == IdIndex.ABSENT || Version.ofReport(stored).isAfter(held);
        boolean mayBeTheNext = standing != Standing.OWN && isLaterButNoNewer(held);
        anew = (standing == Standing.LATER && wasRestored)
                || (standing == Standing.OWN && wasReusedInLostTime(rank))
                || (mayBeTheNext && stored.getRevive() && !table.isPresent(found));
        boolean mayHaveEnded = !anew
                && (standing == Standing.KNOWN
                        || RestoreEffects.isBehindHorizon(table, row, bytes, stored, Version.ofReport(stored))
                        || (held.equals(Version.NONE)
                                ? standing.isOutdated()
                                : isOfAForgottenReport(bytes)
                                        || ((standing.isNews() || rank.outdates() > 0) && isNewer && isEarlier())));
        // The first write of an object with very many visits makes its backup known.
        boolean datesVisits = standing == Standing.KNOWN
                ? stored.getEarlierVisits() || stored.getRevive()
                : !mayHaveEnded && (standing.isNews() || rank.outdates() > 0 || !stored.hasBackup());
        Kinship kinship = row.follows(RowRule.PROVED_RESTORES)
                ? new Kinship(table, SpacePrefix.spaceOf(bytes, row.idOffset, row.idLength), stored)
                : null;
        boolean hasLaterVisits = (standing == Standing.KNOWN && wasRestored && followsItsOtherBackups())
                || (kinship != null && kinship.returns());
        testimony = new Testimony(
                mayHaveEnded || !held.equals(Version.NONE),
                datesVisits || hasLaterVisits,
                anew || hasLaterVisits || (standing == Standing.OWN && rank.outdates() > 0),
                standing == Standing.OWN && !hasLaterVisits,
                kinship != null && (hasLaterVisits || (datesVisits && standing != Standing.KNOWN)),
                kinship == null ? 0 : kinship.sharedThrough());

        var tried = new Join(table, found);
        boolean outlasts = takeReported(tried, new MarkJoin(table, tried, stored, standing, rank, kinship));
        boolean another = !anew && (mayBeTheNext || isOfAnotherObject(mayHaveEnded));
        takes = !another && (!mayHaveEnded || stored.getRevive());
        boolean harms = tried.shows() || ((isNewer || mayBeTheNext) && (stored.getPlaced() || isSeen()));
        join = takes ? tried : new Join(table, found);
        moves = takes && (isNewer || (anew && !isStored()));
        restored = wasRestored && (standing.isNews() || !(moves || join.shows()));
        if (!takes && harms) {
            verdict = another && stored.hasBackup() ? Verdict.REUSED : Verdict.FORGOTTEN;
        } else {
            var marks = new MarkJoin(table, join, stored, standing, rank, kinship);
            boolean whole = marks.run(standing.isOutdated()
                    || (standing.isNews() && mayPrecedeAnUnnotedBackup(held))
                    || (standing != Standing.LATER
                            && RestoreEffects.isBehindHorizon(table, row, bytes, stored, Version.NONE)));
            boolean disputed = kinship == null
                    ? marks.disputed || (takes && outlasts)
                    : found != IdIndex.ABSENT
                            && dispute(
                                    new Differences(table, found, join, stored, kinship),
                                    standing,
                                    rank,
                                    marks.expiriesAgree);
            verdict = !whole ? Verdict.MARKS_LEFT_OUT : disputed ? Verdict.DISPUTED : Verdict.JOINED;
        }
        revives = !standing.isNews() && (join.shows() || (moves && (stored.getPlaced() || table.isPresent(found))));
        noteBackup();
    }

    /** Whether it leaves an unknown id as it is. */
    boolean isIdle() {
        return found == IdIndex.ABSENT && !moves && !join.shows();
    }

    boolean fits() {
        return join.fits(row) && (!moves || !stored.getPlaced() || Growth.allowsPlace(table, found, row));
    }

    /** Whether the table has the backup's very report or removal. */
    boolean isStored() {
        return record().version().equals(Version.ofReport(stored))
                && (!stored.hasSeq() || RestoreEffects.isAtTheSamePlace(record(), stored))
                && (!anew || record().applied() == stored.getReported());
    }

    /** The object's fences have been told that it will change. */
    void save(int slot, RestoreEffects effects, @Nullable ShardWatcher watcher) {
        if (revives) {
            table.ownWrites.add(table.spaces.of(slot), 0, table.snapshot);
        }
        if (moves && !isNewer) {
            table.horizon.add(row, record(), record().applied(), table.slots);
        }
        UsedVersions used = anew ? UsedVersions.NONE : table.versions.used(found);
        Traits earlier = found != IdIndex.ABSENT && join.shows() ? table.fences.traitsOf(found) : null;
        boolean shows = join.saveParts(slot);
        if (moves) {
            effects.replaceReport(table, slot, row, stored, shows);
        } else if (shows) {
            table.tellLabels(slot, table.snapshot, watcher);
        }
        if (anew) {
            table.versions.free(slot);
        }
        join.saveVersions(slot);
        if (moves || join.hasTaken() || hasItsVersion(slot)) {
            table.versions.ties.add(slot, Ties.of(stored.getTies()), row.limit);
        }
        if (takes && row.follows(RowRule.PROVED_FIRST)) {
            table.versions.setUsed(slot, used.with(UsedVersions.of(stored)));
        } else if (moves && stored.getTies().hasInARowFrom()) {
            table.versions.setInARowFrom(slot, stored.getTies().getInARowFrom());
        }
        table.pages.record(slot).setRestored(restored);
        if (verdict != Verdict.FORGOTTEN && verdict != Verdict.REUSED) {
            table.fences.afterRestore(slot, stored, testimony, earlier);
        }
    }

    /** Returns whether the joined object is to be named, and notes that in it. */
    private boolean dispute(Differences differences, Standing standing, Losses.Rank rank, boolean expiriesAgree) {
        if (standing == Standing.OWN && rank.outdates() > 0) {
            return !differences.areClaimsProved();
        } else if (!differences.count(standing)) {
            return false;
        }
        // The next object with the id may have the same version and place.
        boolean isPresent = stored.getPlaced() && RestoreEffects.expires(stored) > table.snapshot;
        boolean hasItsReport = moves || (isStored() && table.isPresent(found) == isPresent);
        boolean disputed = !expiriesAgree || !differences.areProved(hasItsReport);
        var labels = new LabelDraft(join.labels);
        labels.provenance.disputed = disputed;
        join.labels = labels.build();
        return disputed;
    }

    /** Fences begin and end visits without a write, so such a backup can have news of an object that is known. */
    private boolean followsItsOtherBackups() {
        Provenance from = new LabelDraft(table.labels(found)).provenance;
        Lineage seenIn = from.seenIn.with(from.sources);
        return !seenIn.isEmpty()
                && !seenIn.covers(stored.getBackup())
                && Standing.lineageOf(stored).covers(seenIn);
    }

    private boolean hasItsVersion(int slot) {
        return table.pages.record(slot).version().equals(Version.ofReport(stored));
    }

    /** Returns whether marks outlast a removal that may have come after them. */
    private boolean takeReported(Join into, MarkJoin marks) {
        if (anew) {
            into.startAnew();
        }
        if (stored.hasFields() || stored.hasFieldsVersion()) {
            into.takeFields(Version.ofFields(stored), FieldSet.of(stored.getFields()));
        }
        boolean outlasts = marks.outlast(Version.ofRemoval(stored));
        into.takeRemoval(Version.ofRemoval(stored));
        into.takeTags(Version.ofTags(stored), labels -> {
            var draft = new LabelDraft(labels);
            draft.setTags(stored.getTagsList());
            return draft.build();
        });
        return outlasts;
    }

    /** Whether the backup's report is the later without a higher version, and from a time that {@code recover} has lost. */
    private boolean wasReusedInLostTime(Losses.Rank rank) {
        return !isNewer && stored.hasSeq() && record().applied() < Math.min(stored.getReported(), rank.outdates());
    }

    /** Whether the backup's report was made before the table's. */
    private boolean isEarlier() {
        return wasMadeAfter(record().stored(), stored);
    }

    /** That is so if it is of the next object with the id, but also if it was merely delivered late. */
    private boolean isLaterButNoNewer(Version held) {
        return stored.hasSeq() && held.isAfter(Version.ofReport(stored)) && wasMadeAfter(stored, record().stored());
    }

    /** Without a fix time, only when it applied can tell. */
    private static boolean wasMadeAfter(StoredObjectOrBuilder one, StoredObjectOrBuilder other) {
        return other.getReported()
                < (one.hasFixTime() ? one.getFixTime() * 1000 - ReportEffects.CLOCK_LEAD_MICROS : one.getReported());
    }

    private boolean mayPrecedeAnUnnotedBackup(Version held) {
        return !held.equals(Version.NONE)
                && Math.max(stored.getExported(), record().applied()) < table.unnoted.until(table.spaces.of(found))
                && record().applied() >= stored.getReported()
                && new LabelDraft(table.labels(found)).provenance.sources.isEmpty();
    }

    /** Whether the table's report has the lower version, but is the later. Its id has then been forgotten and used again. */
    private boolean isOfAnotherObject(boolean mayHaveEnded) {
        return isNewer
                && isSeen()
                && ((mayHaveEnded && record().applied() > stored.getReported())
                        || (stored.hasBackup()
                                && record().wasTakenAfter(stored.getReported() + ReportEffects.CLOCK_LEAD_MICROS)));
    }

    /** The object may have been gone when the backup was taken, and forgotten only later. */
    private boolean isOfAForgottenReport(byte[] bytes) {
        return record().applied() > stored.getReported()
                && table.horizon.hides(row, bytes, Horizon.Of.REPORT, stored.getReported(), Version.ofReport(stored));
    }

    private void noteBackup() {
        var labels = new LabelDraft(join.labels);
        if (stored.hasBackup()) {
            labels.provenance.seenIn = labels.provenance.seenIn.with(Lineage.of(stored.getBackup()));
        }
        boolean vanishes = moves
                && table.isPresent(found)
                && (!stored.getPlaced() || RestoreEffects.expires(stored) <= table.snapshot);
        boolean hasOnlyEnds = !stored.hasSeq() && stored.getEndedMarksCount() + stored.getEndedFieldsCount() > 0;
        if (vanishes || isBackdated() || (hasOnlyEnds && !table.isPresent(found))) {
            labels.keepFrom(table.snapshot);
        }
        join.labels = labels.build();
    }

    /** Whether an object that has left would seem to have done so sooner. Its slot must stay as long as results and handles may name it. */
    private boolean isBackdated() {
        long gone = !stored.hasSeq() ? 0 : stored.getPlaced() ? RestoreEffects.expires(stored) : stored.getReported();
        return moves
                && row.follows(RowRule.PROVED_RESTORES)
                && found != IdIndex.ABSENT
                && gone < Math.min(record().goneSince(), table.snapshot);
    }

    private boolean isSeen() {
        return row.follows(RowRule.PROVED_RESTORES) ? table.isPresentOrMember(found) : table.isPresent(found);
    }

    private ObjectRecord record() {
        return table.pages.record(found);
    }
}
