package io.starling.cluster.ledger.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.MarkField;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.wire.LabelRecord;
import io.starling.cluster.wire.LabelRecord.Drops;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A {@link LabelSet} taken apart, to be read or changed. */
final class LabelDraft {
    /** When a mark expires by the {@link MarkClock}, or {@link ObjectState#NEVER}, and its holder, which is empty for nobody. */
    private record Tenure(long expires, String holder) {}

    final Provenance provenance;

    private final Map<String, Tenure> marks = new TreeMap<>();

    /** A mark that is not named here has the version which {@link Versions} keeps, so most sets can be shared. */
    private final Map<String, Version> versions = new TreeMap<>();

    private final TreeSet<String> dropped;
    private final TreeSet<String> droppedFields;
    private final ChangeTimes changed;
    private Collection<String> tags;
    private Drops drops;
    private long keptFrom;

    LabelDraft(LabelSet set) {
        LabelRecord record;
        try {
            record = LabelRecord.parseFrom(set.encoded());
        } catch (InvalidProtocolBufferException e) {
            throw new Malformed("a set of labels cannot be read", e);
        }
        tags = record.getTagsList();
        for (int i = 0; i < record.getMarksCount(); i++) {
            marks.put(
                    record.getMarks(i),
                    new Tenure(
                            i < record.getMarkExpiresCount() ? record.getMarkExpires(i) : ObjectState.NEVER,
                            i < record.getMarkHoldersCount() ? record.getMarkHolders(i) : ""));
            if (i < record.getMarkVersionsCount() && record.getMarkVersions(i).hasOwn()) {
                versions.put(
                        record.getMarks(i), Version.of(record.getMarkVersions(i).getOwn()));
            }
        }
        dropped = new TreeSet<>(record.getDroppedList());
        droppedFields = new TreeSet<>(record.getDroppedFieldsList());
        changed = new ChangeTimes(record);
        provenance = new Provenance(record);
        drops = record.getDrops();
        keptFrom = record.getKeptFrom();
    }

    LabelSet build() {
        var record = LabelRecord.newBuilder()
                .addAllTags(tags)
                .addAllMarks(marks.keySet())
                .addAllDropped(dropped)
                .addAllDroppedFields(droppedFields)
                .setDrops(drops)
                .setKeptFrom(keptFrom);
        boolean expiring = false;
        boolean held = false;
        for (Tenure tenure : marks.values()) {
            expiring |= tenure.expires != ObjectState.NEVER;
            held |= !tenure.holder.isEmpty();
        }
        for (Tenure tenure : marks.values()) {
            if (expiring) {
                record.addMarkExpires(tenure.expires);
            }
            if (held) {
                record.addMarkHolders(tenure.holder);
            }
        }
        versions.keySet().retainAll(marks.keySet());
        if (!versions.isEmpty()) {
            for (String name : marks.keySet()) {
                var entry = record.addMarkVersionsBuilder();
                Version own = versions.get(name);
                if (own != null) {
                    entry.setOwn(own.stored());
                }
            }
        }
        changed.marks.retain(marks.keySet());
        changed.drops.retain(allEnded());
        provenance.ownMarks.retainAll(Sets.union(marks.keySet(), dropped));
        provenance.expiryOrigins.keySet().removeIf(name -> !marks.containsKey(name) || provenance.isOwn(name));
        provenance.addTo(record);
        changed.addTo(record);
        return LabelSet.of(record.build().toByteString());
    }

    /** Gives this version to each mark that has none of its own. */
    void spellOutVersions(Version common) {
        marks.keySet().forEach(name -> versions.putIfAbsent(name, common));
    }

    Version versionOf(String name, Version common) {
        return versions.getOrDefault(name, common);
    }

    void raiseVersion(String name, Version version) {
        versions.merge(name, version, Version::max);
    }

    /** For marks whose versions are spelled out. */
    void replaceVersions(Predicate<String> which, UnaryOperator<Version> by) {
        versions.replaceAll((name, version) -> which.test(name) ? by.apply(version) : version);
    }

    /** Undoes {@link #spellOutVersions}: takes the newest version out of the set, and returns it. */
    Version takeNewestVersion() {
        versions.keySet().retainAll(marks.keySet());
        Version newest = versions.values().stream().reduce(Version.NONE, Version::max);
        versions.values().removeIf(newest::equals);
        return newest;
    }

    /** Takes out the marks that are older than a removal, and says whether there were any. */
    boolean eraseBefore(Version removal, Version common) {
        return marks.keySet().removeIf(name -> removal.isAfter(versions.getOrDefault(name, common)));
    }

    void setTags(List<String> given) {
        tags = new TreeSet<>(given);
    }

    /** The id will not count as gone before this snapshot. 0 leaves that to its record. */
    void keepFrom(long snapshot) {
        keptFrom = snapshot;
    }

    boolean matches(Filter filter) {
        return countHeld(filter.getAllList()) == filter.getAllCount()
                && (filter.getAnyCount() == 0 || countHeld(filter.getAnyList()) > 0)
                && countHeld(filter.getNoneList()) == 0;
    }

    Set<String> tags() {
        return Set.copyOf(tags);
    }

    /** Whether it has a mark, or the trace of a mark or field. */
    boolean knowsNames() {
        return !marks.isEmpty() || !allEnded().isEmpty() || !droppedFields.isEmpty();
    }

    int markCount() {
        return marks.size();
    }

    boolean hasMarks(List<String> names) {
        return marks.keySet().containsAll(names);
    }

    List<String> heldBy(String holder) {
        return marks.keySet().stream().filter(name -> !isAnothers(name, holder)).toList();
    }

    boolean isAnyAnothers(List<String> names, String holder) {
        return names.stream().anyMatch(name -> isAnothers(name, holder));
    }

    /** Returns when the first of them expires. */
    long add(List<String> names, String holder, long expires) {
        names.forEach(name -> marks.put(name, new Tenure(expires, holder)));
        return names.isEmpty() ? ObjectState.NEVER : expires;
    }

    /** It never shortens, since a late copy of an earlier renewal may follow. Returns when the first of them expires. */
    long renew(List<String> names, long expires) {
        long first = ObjectState.NEVER;
        for (String name : names) {
            Tenure before = Objects.requireNonNull(marks.get(name));
            marks.put(name, new Tenure(Math.max(before.expires, expires), before.holder));
            first = Math.min(first, Math.max(before.expires, expires));
        }
        return first;
    }

    /** A holder drops only its own marks, and nobody any. */
    void drop(List<String> names, String holder) {
        List<String> own = holder.isEmpty()
                ? names
                : names.stream().filter(name -> !isAnothers(name, holder)).toList();
        own.forEach(marks::remove);
        noteDrops(own);
    }

    /** Takes out all marks. The removal's version, and not their names, keeps a restore from adding them again. */
    void eraseAll() {
        marks.clear();
    }

    /** Takes out these marks, whoever holds them, and leaves no trace. */
    void erase(List<String> names) {
        names.forEach(marks::remove);
    }

    /** A view, from which marks can be taken. */
    Map<String, String> holders() {
        return Maps.transformValues(marks, Tenure::holder);
    }

    /** By the {@link MarkClock}, for a mark that it has. */
    long expiryOf(String name) {
        return Objects.requireNonNull(marks.get(name)).expires;
    }

    Set<String> endedMarks() {
        return dropped;
    }

    Set<String> endedFields() {
        return droppedFields;
    }

    boolean listsDrops() {
        return drops == Drops.LISTED;
    }

    /**
     * Comes before a mark applies, and makes its names this cluster's own. But a release of what only a backup can have brought ends just
     * its holder's claim. Returns those of its names that must not be noted as dropped.
     */
    Set<String> takeOver(Mark mark, List<String> granted) {
        Set<String> unnoted = new TreeSet<>();
        for (String name : Iterables.concat(granted, mark.getDropList())) {
            Tenure tenure = marks.get(name);
            boolean known = tenure != null || dropped.contains(name);
            boolean settles = !mark.getHolder().isEmpty()
                    && (known ? !provenance.isOwn(name) : listsDrops())
                    && (tenure != null || !granted.contains(name))
                    && provenance.settle(name, mark.getHolder());
            if (!settles || granted.contains(name)) {
                provenance.ownMarks.add(name);
                provenance.unsureMarks.remove(name);
            } else if (!known) {
                unnoted.add(name);
            }
        }
        provenance.ownFields.addAll(mark.getSetFieldsMap().keySet());
        provenance.ownFields.addAll(mark.getDropFieldsList());
        Iterables.concat(mark.getSetFieldsMap().keySet(), mark.getDropFieldsList())
                .forEach(provenance.unsureFields::remove);
        provenance.marked = true;
        return unnoted;
    }

    /**
     * Comes before {@link #takeOver}. The first write of a name since a recovery may have missed another's claim, so it notes its holder.
     * Takes the time of that recovery.
     */
    void settleAfter(long recovered, Mark mark, List<String> granted) {
        for (String name : Iterables.concat(granted, mark.getDropList())) {
            if (!mark.getHolder().isEmpty()
                    && changed.drops.isBefore(name, recovered)
                    && (marks.containsKey(name) || !granted.contains(name))) {
                provenance.settle(name, mark.getHolder());
            }
        }
    }

    boolean hasSettled(String name, String holder, Losses.Rank backup) {
        return provenance.hasSettled(name, holder) && !changed.drops.isBefore(name, backup.outdates());
    }

    void noteRestoredEnds(Set<String> ofMarks, Set<String> ofFields, Losses.Rank backup) {
        changed.drops.raise(ofMarks, backup.outdates());
        changed.fields.raise(ofFields, backup.outdates());
    }

    /** Adds what only a backup has. Takes whether the object's report is one that a backup brought. */
    void addEndsTo(StoredObject.Builder stored, boolean restored) {
        allEnded().stream().limit(Limits.TAGS).forEach(stored::addEndedMarks);
        stored.addAllEndedFields(droppedFields);
        for (String name : stored.getMarkExpiresMap().keySet()) {
            provenance.originOfExpiry(name).ifPresent(origin -> stored.putExpiryOrigins(name, origin));
        }
        if (restored && !provenance.marked) {
            stored.addAllSources(provenance.sources.backups());
        } else if ((restored && stored.getPlaced())
                || !provenance.ownMarks.containsAll(marks.keySet())
                || !stored.getMarkFieldsList().stream().map(MarkField::getName).allMatch(provenance::isOwnField)) {
            stored.addAllPartialSources(provenance.sources.backups());
        }
    }

    private Set<String> allEnded() {
        Set<String> all = new TreeSet<>(dropped);
        provenance.settled.forEach(claim -> all.add(claim.getName()));
        return all;
    }

    /** No restore may add these marks any more. */
    void noteDrops(List<String> names) {
        noteDrops(names, dropped);
    }

    /** The same for the fields of marks. */
    void noteFieldDrops(List<String> names) {
        noteDrops(names, droppedFields);
    }

    private void noteDrops(List<String> names, Set<String> list) {
        if (drops == Drops.LISTED && list.addAll(names) && list.size() > Limits.TAGS) {
            forgetDrops();
        }
    }

    /** A restore will then doubt the marks that the object lacks. */
    void forgetDrops() {
        if (drops == Drops.LISTED) {
            dropped.clear();
            droppedFields.clear();
            drops = Drops.UNKNOWN;
        }
    }

    /** Takes the marks that it has added or renewed. */
    void noteChanges(Mark mark, List<String> granted, long changeTime) {
        changed.marks.raise(granted, changeTime);
        changed.drops.raise(granted, changeTime);
        changed.drops.raise(mark.getDropList(), changeTime);
        changed.fields.raise(mark.getSetFieldsMap().keySet(), changeTime);
        changed.fields.raise(mark.getDropFieldsList(), changeTime);
    }

    /** Forgets when fields changed that are neither among these nor known to be dropped. */
    void keepTimesOf(Set<String> fields) {
        changed.fields.retain(Sets.union(fields, droppedFields));
        provenance.ownFields.retainAll(Sets.union(fields, droppedFields));
    }

    boolean isMarkOutdated(String name, Losses.Rank backup) {
        return changed.marks.isBefore(name, backup.outdates());
    }

    boolean isFieldOutdated(String name, Losses.Rank backup) {
        return changed.fields.isBefore(name, backup.outdates());
    }

    boolean hasDroppedField(String name, Losses.Rank backup) {
        return (drops == Drops.ALL || droppedFields.contains(name)) && !isFieldOutdated(name, backup);
    }

    /** After a restore, all fields are as new as its backup, but for missing ones that it could not add. */
    void noteFieldTimes(Set<String> fields, Set<String> missing, boolean added, Losses.Rank backup) {
        changed.fields.raise(Sets.difference(Sets.union(fields, droppedFields), missing), backup.outdates());
        changed.fields.raise(added ? missing : Set.of(), backup.changeTime());
        keepTimesOf(fields);
    }

    /** Whether a backup's marks must be left out, since some may have been dropped without a trace. */
    boolean doubts(StoredObject stored, boolean dropsForgotten) {
        return (dropsForgotten || drops != Drops.LISTED) && !stored.getInsist();
    }

    void noteRestoredFields(StoredObject stored) {
        noteInsisted(stored, stored.getMarkFieldsList().stream().map(MarkField::getName), droppedFields);
    }

    /** Their next drop may leave no trace, and the same restore may run again. */
    private void noteInsisted(StoredObject stored, Stream<String> names, Set<String> list) {
        if (drops == Drops.UNKNOWN && stored.getInsist()) {
            names.takeWhile(name -> list.size() < Limits.TAGS).forEach(list::add);
        }
    }

    /**
     * Replaces or ends the marks that a backup outdates. Then it adds the backup's others, but for those that were dropped.
     * Returns false, and adds none, if it cannot.
     *
     * @param dropsForgotten whether marks may have been dropped since the backup that this set knows nothing of
     */
    boolean addMarksOf(StoredObject stored, Losses.Rank rank, Table table, boolean dropsForgotten) {
        long now = table.markClock.timeAt(table.snapshot);
        boolean doubtful = doubts(stored, dropsForgotten);
        replaceOutdated(stored, rank, table);
        Map<String, Tenure> missing = new TreeMap<>();
        for (String mark : stored.getMarksList()) {
            long expires = table.markClock.timeAt(stored.getMarkExpiresOrDefault(mark, ObjectState.NEVER));
            boolean ended =
                    (drops == Drops.ALL || dropped.contains(mark)) && !changed.drops.isBefore(mark, rank.outdates());
            if (expires > now && !ended && !marks.containsKey(mark)) {
                missing.put(mark, new Tenure(expires, stored.getMarkHoldersOrDefault(mark, "")));
            }
        }
        changed.drops.raise(Sets.difference(dropped, missing.keySet()), rank.outdates());
        if (!missing.isEmpty() && (doubtful || marks.size() + missing.size() > Limits.TAGS)) {
            return false;
        }
        marks.putAll(missing);
        noteInsisted(stored, stored.getMarksList().stream(), dropped);
        changed.marks.raise(missing.keySet(), rank.changeTime());
        changed.drops.raise(missing.keySet(), rank.changeTime());
        return true;
    }

    /** A mark stays if the backup has it with the same holder. It has survived then, so the outage does not age it. */
    private void replaceOutdated(StoredObject stored, Losses.Rank rank, Table table) {
        List<String> outdated = marks.keySet().stream()
                .filter(name -> isMarkOutdated(name, rank))
                .toList();
        for (String name : outdated) {
            Tenure own = Objects.requireNonNull(marks.remove(name));
            long saved = stored.getMarkExpiresOrDefault(name, ObjectState.NEVER);
            long expires = Math.max(
                    table.markClock.timeAt(saved),
                    Math.min(own.expires, rank.clock().timeAt(saved)));
            boolean stays = stored.getMarksList().contains(name)
                    && own.holder.equals(stored.getMarkHoldersOrDefault(name, ""))
                    && expires > table.markClock.timeAt(table.snapshot);
            if (stays) {
                marks.put(name, new Tenure(expires, own.holder));
            }
            if (!stays || expires != ObjectState.NEVER) {
                noteDrops(List.of(name));
            }
        }
        changed.marks.raise(outdated, rank.outdates());
    }

    StoredObject addTo(StoredObject.Builder stored, MarkClock clock) {
        marks.forEach((mark, tenure) -> {
            stored.addMarks(mark);
            if (tenure.expires != ObjectState.NEVER) {
                stored.putMarkExpires(mark, clock.snapshotAt(tenure.expires));
            }
            if (!tenure.holder.isEmpty()) {
                stored.putMarkHolders(mark, tenure.holder);
            }
        });
        if (!marks.isEmpty() && versions.size() == marks.size()) {
            stored.setMarksVersion(takeNewestVersion().stored()); // The newer marks have expired.
        }
        versions.forEach((mark, version) -> stored.putOlderMarks(mark, version.stored()));
        return stored.addAllTags(tags).build();
    }

    private boolean isAnothers(String name, String holder) {
        Tenure tenure = marks.get(name);
        return tenure != null && !tenure.holder.equals(holder);
    }

    private int countHeld(List<String> labels) {
        int count = 0;
        for (String label : labels) {
            count += marks.containsKey(label) || tags.contains(label) ? 1 : 0;
        }
        return count;
    }
}
