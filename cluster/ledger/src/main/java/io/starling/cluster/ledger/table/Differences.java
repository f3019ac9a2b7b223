package io.starling.cluster.ledger.table;

import com.google.common.collect.Sets;
import io.starling.api.rows.FieldSet;
import io.starling.api.v1.StoredObject;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The rule by which a restore names an object, from level 8 on. Whatever the join has left other than the backup has it needs one of two proofs:
 * the backup's cluster has never heard of it, or it was written here after the backup. So a case that nobody has thought of is named.
 */
final class Differences {
    private final Table table;
    private final int slot;
    private final Join join;
    private final StoredObject stored;
    private final Kinship kinship;

    /** What the object had before the join. */
    private final Provenance from;

    /** Whether the backup's cluster may have had any of the object's data. */
    private final boolean related;

    Differences(Table table, int slot, Join join, StoredObject stored, Kinship kinship) {
        this.table = table;
        this.slot = slot;
        this.join = join;
        this.stored = stored;
        this.kinship = kinship;
        from = new LabelDraft(table.labels(slot)).provenance;
        related = kinship.mayHaveSeenOwnWrites() || kinship.mayHaveSeen(from.sources);
    }

    /** Whether the backup is to be compared: it has news, or is a repeat of one that was named. */
    boolean count(Standing standing) {
        return standing.isNews()
                || (from.disputed
                        && !Collections.disjoint(
                                from.sources.backups(),
                                Standing.sourcesOf(stored).backups()));
    }

    /** Takes whether the join has the backup's report. */
    boolean areProved(boolean hasItsReport) {
        var labels = new LabelDraft(join.labels);
        if (from.disputed
                && !(labels.holders().equals(savedMarks())
                        && join.markFields().byName().equals(savedFields()))) {
            return false; // The join that named it has changed what a proof would rest on.
        }
        return areMarksProved(labels) && areFieldsProved(labels) && areReportsProved(labels, hasItsReport);
    }

    /** For a backup of a time that {@code recover} has lost. Whatever it has not replaced is later, but may not have known its claims. */
    boolean areClaimsProved() {
        var labels = new LabelDraft(join.labels);
        return savedMarks().entrySet().stream()
                .filter(mark -> !mark.getValue().isEmpty())
                .allMatch(claim -> claim.getValue().equals(labels.holders().get(claim.getKey()))
                        || labels.provenance.hasSettled(claim.getKey(), claim.getValue())
                        || join.removal().isAfter(Version.ofMark(stored, claim.getKey())));
    }

    /** Those that have not expired, with their holders. */
    private Map<String, String> savedMarks() {
        Map<String, String> saved = new HashMap<>();
        stored.getMarksList().stream()
                .filter(name -> stored.getMarkExpiresOrDefault(name, Long.MAX_VALUE) > table.snapshot)
                .forEach(name -> saved.put(name, stored.getMarkHoldersOrDefault(name, "")));
        return saved;
    }

    private Map<String, Double> savedFields() {
        Map<String, Double> saved = new HashMap<>();
        stored.getMarkFieldsList().forEach(field -> saved.put(field.getName(), field.getValue()));
        return saved;
    }

    private boolean areMarksProved(LabelDraft labels) {
        Map<String, String> saved = savedMarks();
        return differing(labels.holders(), saved).stream().allMatch(name -> {
            boolean own = labels.provenance.isOwn(name);
            String holder = saved.get(name);
            if (labels.provenance.unsureMarks.contains(name)) {
                return false;
            } else if (holder == null) {
                return isProvedExtra(
                        own,
                        labels.versionOf(name, join.ofMarks),
                        stored.getMarksList().contains(name)
                                || stored.getEndedMarksList().contains(name));
            }
            // A write here has not ended another's claim that it knew nothing of.
            boolean overrides = holder.isEmpty() ? own : labels.provenance.hasSettled(name, holder);
            return (overrides && kinship.precedesOwnWrites()) || isProvedRemoved(Version.ofMark(stored, name));
        });
    }

    private boolean areFieldsProved(LabelDraft labels) {
        Map<String, Version> versions = new HashMap<>();
        stored.getMarkFieldsList().forEach(field -> versions.put(field.getName(), Version.of(field.getVersion())));
        return differing(join.markFields().byName(), savedFields()).stream().allMatch(name -> {
            boolean own = labels.provenance.isOwnField(name);
            Version version = versions.get(name);
            if (labels.provenance.unsureFields.contains(name)) {
                return false;
            }
            return version == null
                    ? isProvedExtra(
                            own,
                            join.markFields().versionOf(name),
                            stored.getEndedFieldsList().contains(name))
                    : (own && kinship.precedesOwnWrites()) || isProvedRemoved(version);
        });
    }

    private static List<String> differing(Map<String, ?> held, Map<String, ?> saved) {
        return Sets.union(held.keySet(), saved.keySet()).stream()
                .filter(name -> !Objects.equals(held.get(name), saved.get(name)))
                .toList();
    }

    /** For a name that the backup lacks, and that was set here under this version. */
    private boolean isProvedExtra(boolean own, Version version, boolean endedThere) {
        Version removal = Version.ofRemoval(stored);
        boolean mayHaveEnded =
                endedThere || (removal.isAfter(table.versions.ofLastRemoval(slot)) && !version.isAfter(removal));
        return own
                ? kinship.precedesOwnWrites() || !(mayHaveEnded || kinship.mayHaveSeenOwnWrites())
                : !mayHaveEnded && !related;
    }

    /** For what the backup has set under this version. If its cluster has forgotten the removal, that is of an earlier object. */
    private boolean isProvedRemoved(Version version) {
        return join.removal().isAfter(version) && (!related || (!table.isPresentOrMember(slot) && hasLaterReport()));
    }

    /** Versions order these, unless the backup's cluster has had them, forgotten the id, and used it again. */
    private boolean areReportsProved(LabelDraft labels, boolean hasItsReport) {
        if (!related) {
            return true;
        }
        Version report = Version.ofReport(stored);
        boolean isLater = !hasItsReport && hasLaterReport();
        return (hasItsReport || isLater || !(table.isPresentOrMember(slot) || stored.getPlaced()))
                && (labels.tags().equals(Set.copyOf(stored.getTagsList()))
                        || (isLater && join.ofTags().isAfter(report)))
                && (join.hasJust(FieldSet.of(stored.getFields()))
                        || (isLater && join.ofFields().isAfter(report)));
    }

    private boolean hasLaterReport() {
        ObjectRecord record = table.pages.record(slot);
        return kinship.precedes(record.applied())
                || (!record.isRestored()
                        && !kinship.mayHaveSeenOwnWrites()
                        && record.version().isAfter(Version.ofReport(stored)));
    }
}
