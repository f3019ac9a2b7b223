package io.starling.cluster.ledger.table;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.starling.api.v1.BackupId;
import io.starling.api.v1.MarkField;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.ledger.catalog.Lineage;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Joins an object's marks and their fields with those of a backup, name by name. What this cluster has written stays. What an earlier
 * backup brought gives way to a later one.
 */
final class MarkJoin {
    /** The verdict on rows below level 8, which must stay as it is. Later ones go by {@link Differences}. */
    boolean disputed;

    /** False if some mark keeps an expiry that may be outdated. */
    boolean expiriesAgree;

    private final Table table;
    private final Join join;
    private final StoredObject stored;
    private final Standing standing;
    private final Losses.Rank rank;

    /** Null below level 8. */
    private final @Nullable Kinship kinship;

    /** The marks with their holders, or the fields with their values. The first four are views of the object's. */
    private record Names(
            Map<String, ?> held,
            Set<String> ended,
            Set<String> own,
            Set<String> unsure,
            Map<String, ?> saved,
            List<String> savedEnds) {
        Set<String> known() {
            return new TreeSet<>(Sets.union(held.keySet(), ended));
        }

        boolean differs(String name) {
            return !Objects.equals(held.get(name), saved.get(name));
        }
    }

    MarkJoin(
            Table table,
            Join join,
            StoredObject stored,
            Standing standing,
            Losses.Rank rank,
            @Nullable Kinship kinship) {
        this.table = table;
        this.join = join;
        this.stored = stored;
        this.standing = standing;
        this.rank = rank;
        this.kinship = kinship;
    }

    /**
     * Comes before the backup's removal is taken, and saves what this cluster has marked from it. Returns whether that may be wrong, since
     * the object then had a report from before the removal.
     */
    boolean outlast(Version removal) {
        if (!removal.isAfter(join.removal())) {
            return false;
        }
        var labels = new LabelDraft(join.labels);
        labels.spellOutVersions(join.ofMarks);
        Provenance from = labels.provenance;
        List<Version> raised = new ArrayList<>();
        UnaryOperator<Version> raise = version -> {
            raised.add(version);
            return version.max(removal);
        };
        labels.replaceVersions(name -> from.isOwn(name) && !labels.isMarkOutdated(name, rank), raise);
        join.markFields().replaceVersions(name -> from.isOwnField(name) && !labels.isFieldOutdated(name, rank), raise);
        save(labels);
        return standing.isNews()
                && raised.stream().anyMatch(version -> version.isAfter(Version.NONE) && removal.isAfter(version));
    }

    /**
     * Returns false if it has left some out.
     *
     * @param dropsForgotten whether marks may have been dropped since the backup without a trace
     */
    boolean run(boolean dropsForgotten) {
        var labels = new LabelDraft(join.labels);
        MarkFields fields = join.markFields();
        Provenance from = labels.provenance;
        StoredObject left = withoutEnded(labels);
        var marks = new Names(
                labels.holders(),
                labels.endedMarks(),
                from.ownMarks,
                from.unsureMarks,
                Maps.toMap(left.getMarksList(), name -> left.getMarkHoldersOrDefault(name, "")),
                stored.getEndedMarksList());
        var values = new Names(
                fields.byName(),
                labels.endedFields(),
                from.ownFields,
                from.unsureFields,
                left.getMarkFieldsList().stream()
                        .collect(Collectors.toMap(MarkField::getName, MarkField::getValue, (one, other) -> other)),
                stored.getEndedFieldsList());
        if (from.sources.isEmpty() && join.mayHaveUnnotedData()) {
            noteUnsure(marks, name -> labels.versionOf(name, join.ofMarks));
            noteUnsure(values, fields::versionOf);
        }
        Set<String> marksBefore = giveWay(marks, labels);
        Set<String> fieldsBefore = giveWay(values, labels);
        expiriesAgree = joinExpiries(marks, labels);
        disputed = kinship == null
                && (standing.isNews() || from.sources.backups().contains(stored.getBackup()))
                && (!expiriesAgree
                        || isDisputed(marks, left.getMarkHoldersMap().keySet())
                        || isDisputed(values, Set.of())
                        || mayEndAny(marks, from)
                        || mayEndAny(values, from));

        labels.spellOutVersions(join.ofMarks);
        left.getMarksList().stream()
                .filter(name -> !dropsForgotten || !marks.held.containsKey(name))
                .forEach(name -> labels.raiseVersion(name, Version.ofMark(stored, name)));
        Map<String, ?> tenures = tenuresOf(labels);
        Map<String, ?> numbers = Map.copyOf(values.held);
        boolean whole = labels.addMarksOf(left, rank, table, dropsForgotten);
        whole &= fields.addThoseOf(left, rank, join.removal(), labels, dropsForgotten);
        if (!standing.isNews() && rank.outdates() > 0 && stored.getSourcesCount() == 0) {
            // This cluster wrote them before a recovery lost them.
            marks.own.addAll(changed(tenures, tenuresOf(labels)));
            values.own.addAll(changed(numbers, values.held));
        }

        labels.noteRestoredEnds(takeEnds(marks, marksBefore, labels), takeEnds(values, fieldsBefore, labels), rank);
        labels.keepTimesOf(fields.names());
        from.marked |= !from.ownMarks.isEmpty() || !from.ownFields.isEmpty() || !from.settled.isEmpty();
        if (standing.isNews()) {
            noteExpiryOrigins(labels);
            from.sources = from.sources.without(Standing.lineageOf(stored)).with(Standing.sourcesOf(stored));
        }
        save(labels);
        return whole;
    }

    private static Map<String, ?> tenuresOf(LabelDraft labels) {
        return labels.holders().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, each -> Map.entry(each.getValue(), labels.expiryOf(each.getKey()))));
    }

    private static Set<String> changed(Map<String, ?> before, Map<String, ?> after) {
        return Sets.filter(
                Sets.union(before.keySet(), after.keySet()),
                name -> !Objects.equals(before.get(name), after.get(name)));
    }

    private void save(LabelDraft labels) {
        join.ofMarks = labels.takeNewestVersion();
        join.labels = labels.build();
    }

    /** The backup's object without what has expired, what a removal has ended, and what its holder has settled here. */
    private StoredObject withoutEnded(LabelDraft labels) {
        var left = stored.toBuilder().clearMarks().clearMarkFields();
        for (String name : stored.getMarksList()) {
            // After a recovery, the outage may have prolonged one that seems to have expired.
            if ((rank.outdates() == 0 && stored.getMarkExpiresOrDefault(name, Long.MAX_VALUE) <= table.snapshot)
                    || join.removal().isAfter(Version.ofMark(stored, name))
                    || labels.hasSettled(name, stored.getMarkHoldersOrDefault(name, ""), rank)) {
                left.removeMarkHolders(name);
            } else {
                left.addMarks(name);
            }
        }
        stored.getMarkFieldsList().stream()
                .filter(field -> !join.removal().isAfter(Version.of(field.getVersion())))
                .forEach(left::addMarkFields);
        return left.build();
    }

    /** Takes out what a later backup replaces. Returns the names that were known. */
    private Set<String> giveWay(Names names, LabelDraft labels) {
        Set<String> known = names.known();
        if (labels.provenance.sources.isEmpty()) {
            names.own.addAll(known);
        } else if (standing == Standing.LATER) {
            for (String name : Sets.difference(known, names.own)) {
                if (labels.listsDrops() || names.differs(name)) {
                    names.held.remove(name);
                    names.ended.remove(name);
                }
            }
        }
        return known;
    }

    /**
     * A write here counts as newer than a backup from elsewhere. But it may not be, if that backup stems from this very space. And it
     * has not ended another's claim that it knew nothing of.
     */
    private boolean isDisputed(Names names, Set<String> claims) {
        boolean returns = stemsFromHere();
        return names.known().stream()
                .filter(name ->
                        names.differs(name) && (names.saved.containsKey(name) || names.savedEnds.contains(name)))
                .anyMatch(name -> returns || !names.own.contains(name) || claims.contains(name));
    }

    private boolean stemsFromHere() {
        return stored.getAncestorsList().stream().anyMatch(Lineage.of(stored.getTarget())::covers);
    }

    /**
     * For the marks that both have, with one holder. A claim's other expiry counts as a late renewal, which never shortens it.
     * Returns false if some mark keeps an expiry that may be outdated.
     */
    private boolean joinExpiries(Names marks, LabelDraft labels) {
        MarkClock clock = table.markClock;
        long downSince = clock.downMicros() - clock.downMicrosBefore(BackupTimes.exported(stored));
        boolean agree = true;
        boolean ownAreNewer = kinship == null ? !stemsFromHere() : kinship.precedesOwnWrites();
        for (String name : marks.saved.keySet()) {
            boolean own = marks.own.contains(name);
            if (marks.differs(name) || (own && ownAreNewer && !marks.unsure.contains(name))) {
                continue;
            }
            String holder = stored.getMarkHoldersOrDefault(name, "");
            long saved = clock.timeAt(stored.getMarkExpiresOrDefault(name, ObjectState.NEVER));
            long held = labels.expiryOf(name);
            if (standing == Standing.LATER && !own && saved > clock.timeAt(table.snapshot)) {
                labels.add(List.of(name), holder, saved);
            } else if (holder.isEmpty() || Math.max(saved, held) == ObjectState.NEVER) {
                agree &= hasSeenExpiry(name, labels.provenance) || (saved <= held && held - downSince <= saved);
            } else if (standing.isNews()) {
                labels.renew(List.of(name), saved);
            }
        }
        return agree;
    }

    /** Whether the backup's expiry was set here, or before a backup that the object has. Only downtime has moved it since. */
    private boolean hasSeenExpiry(String name, Provenance from) {
        BackupId origin = stored.getExpiryOriginsMap().get(name);
        return origin != null && (Lineage.of(stored.getTarget()).covers(origin) || from.sources.covers(origin));
    }

    /** For the marks that now have the backup's expiry. */
    private void noteExpiryOrigins(LabelDraft labels) {
        stored.getMarkExpiresMap().forEach((name, expires) -> {
            if (labels.holders().containsKey(name) && labels.expiryOf(name) == table.markClock.timeAt(expires)) {
                labels.provenance.expiryOrigins.compute(
                        name, (unused, before) -> stored.getExpiryOriginsMap().get(name));
            }
        });
    }

    /** What was set under a newer report than the backup's is newer, wherever it is from. */
    private void noteUnsure(Names names, Function<String, Version> versions) {
        names.held.keySet().stream()
                .filter(name -> !versions.apply(name).isAfter(Version.ofReport(stored)))
                .forEach(names.unsure::add);
    }

    /** Whether the backup lacks or changes a name that may be from one of its predecessors. */
    private boolean mayEndAny(Names names, Provenance from) {
        boolean mayFollow = Standing.lineageOf(stored).doubtsAny(from.sources.backups());
        return names.held.keySet().stream()
                .filter(names::differs)
                .anyMatch(name -> names.own.contains(name) ? names.unsure.contains(name) : mayFollow);
    }

    /** Notes what has ended, as far as there is room, and returns those names. The {@link Lineage} guards the rest. */
    private Set<String> takeEnds(Names names, Set<String> before, LabelDraft labels) {
        Set<String> taken = new TreeSet<>();
        if (labels.listsDrops() && (standing.isNews() || rank.outdates() > 0)) {
            Set<String> ends = new TreeSet<>(names.savedEnds);
            ends.addAll(stored.hasSeq() ? Sets.difference(before, names.held.keySet()) : Set.of());
            for (String name : ends) {
                boolean leftOut = names.saved.containsKey(name) && !names.held.containsKey(name);
                if (!leftOut && names.ended.size() < Limits.TAGS && names.ended.add(name)) {
                    taken.add(name);
                }
            }
        }
        if (!standing.isNews()) {
            names.own.addAll(Sets.difference(names.known(), before));
        }
        return taken;
    }
}
