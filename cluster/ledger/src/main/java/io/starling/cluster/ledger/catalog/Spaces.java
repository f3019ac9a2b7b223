package io.starling.cluster.ledger.catalog;

import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.Space;
import io.starling.cluster.wire.DeletedSpace;
import io.starling.cluster.wire.NumberedSpace;
import io.starling.cluster.wire.StoredSpaces;
import io.starling.model.SpacePrefix;
import io.starling.model.SpaceRules;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The catalog's spaces. Several threads may read it at once, while none changes it. */
public final class Spaces {
    /** How many fences of deleted spaces a step deletes. This is part of the disk format. */
    static final int FENCES_PER_STEP = 1024;

    final SpaceHistory history = new SpaceHistory(this);

    private final Map<String, NumberedSpace> byName = new TreeMap<>();

    /** The step of each deletion. They stay, since a table that is behind has yet to come to it. */
    private final Int2LongLinkedOpenHashMap deletions = new Int2LongLinkedOpenHashMap();

    /** The deleted ones that still have fences. */
    private final IntOpenHashSet unswept = new IntOpenHashSet();

    private final IntOpenHashSet withMaxIds = new IntOpenHashSet();
    private final Map<Integer, Integer> fences = new TreeMap<>();
    private long version;
    private int lastNumber;

    /** The snapshot of the last change, or 0. */
    public long version() {
        return version;
    }

    public int lastNumber() {
        return lastNumber;
    }

    public Collection<NumberedSpace> all() {
        return byName.values();
    }

    /** The same for callers. Where the history has a gap, any space that followed a deleted one may have its name. */
    public List<NumberedSpace> listed() {
        int firstDeleted = history.isWhole()
                ? Integer.MAX_VALUE
                : deletions.keySet().intStream().min().orElse(Integer.MAX_VALUE);
        return all().stream()
                .map(each -> each.getNumber() < firstDeleted
                        ? each
                        : each.toBuilder()
                                .setSpace(each.getSpace().toBuilder().setMadeAgain(true))
                                .build())
                .toList();
    }

    /** That of {@code default} if there is no such space. */
    public int numberOf(String name) {
        return byName.getOrDefault(name, NumberedSpace.getDefaultInstance()).getNumber();
    }

    public boolean isDeletedBy(int space, long step) {
        return deletions.getOrDefault(space, Long.MAX_VALUE) <= step;
    }

    /** Whether this step, which the catalog has yet to take, deletes fences of deleted spaces even without common rows. */
    public boolean sweepsAt(long step) {
        return !unswept.isEmpty() && unswept.intStream().anyMatch(space -> isDeletedBy(space, step - 1));
    }

    private void noteIfUnswept(int space) {
        if (deletions.containsKey(space) && fences.containsKey(space)) {
            unswept.add(space);
        } else {
            unswept.remove(space);
        }
    }

    /** The names of these spaces, by number. */
    public Map<Integer, String> names(Set<Integer> numbers) {
        return numbers.isEmpty()
                ? Map.of()
                : all().stream()
                        .filter(each -> numbers.contains(each.getNumber()))
                        .collect(Collectors.toMap(
                                NumberedSpace::getNumber,
                                each -> each.getSpace().getName()));
    }

    public boolean hasMaxIds(int space) {
        return withMaxIds.contains(space);
    }

    /** How many fences each space has, if any. */
    public Map<Integer, Integer> fences() {
        return Collections.unmodifiableMap(fences);
    }

    void countFences(int space, int more) {
        fences.merge(space, more, Integer::sum);
        fences.remove(space, 0);
        noteIfUnswept(space);
    }

    /** Returns false if there is no room for another. */
    boolean put(Space space, long snapshot) {
        NumberedSpace known = byName.get(space.getName());
        boolean isNew = known == null && !space.getName().equals(SpaceRules.DEFAULT);
        if (isNew && (byName.size() >= SpaceRules.SPACES || lastNumber == SpacePrefix.LAST_NUMBER)) {
            return false;
        }
        long made = isNew ? snapshot : known == null ? 0 : known.getSpace().getMade();
        int number = isNew ? lastNumber + 1 : known == null ? SpacePrefix.DEFAULT : known.getNumber();
        Space before =
                known == null ? Space.newBuilder().setName(space.getName()).build() : known.getSpace();
        Space.Builder after = SpaceRules.limitsOf(space).toBuilder().setMade(made);
        // Only rows from level 6 have seen anything.
        after.setMadeAgain(
                isNew
                        ? space.getSeen() != 0 && !deletions.isEmpty() && history.mayHaveHad(space.getName())
                        : before.getMadeAgain());
        if (space.getSeen() != 0 && space.getRestoredFrom() != 0) {
            after.setLimitsChanged(space.getRestoredFrom()).setLimitsRestored(true);
        } else if (space.getSeen() != 0 && (SpaceRules.hasHadLimits(before) || SpaceRules.hasHadLimits(space))) {
            after.setLimitsChanged(snapshot);
        }
        add(NumberedSpace.newBuilder().setNumber(number).setSpace(after).build());
        version = snapshot;
        return true;
    }

    /** Whether the space is there, with these very limits. */
    boolean has(Space put) {
        NumberedSpace known = byName.get(put.getName());
        return known != null && SpaceRules.limitsOf(known.getSpace()).equals(SpaceRules.limitsOf(put));
    }

    @Nullable
    NumberedSpace meantBy(DeleteSpaceRequest request) {
        NumberedSpace known = byName.get(request.getName());
        return known == null
                        || known.getNumber() == SpacePrefix.DEFAULT
                        || (request.getMade() != 0
                                && request.getMade() != known.getSpace().getMade())
                ? null
                : known;
    }

    /** A call that leaves the list as it is still outdates those that were sent before it. */
    void touch(long snapshot) {
        version = snapshot;
    }

    /** Returns the number that it had, if there was such a space. */
    OptionalInt delete(DeleteSpaceRequest request, long step, long snapshot) {
        NumberedSpace known = meantBy(request);
        if (known == null) {
            return OptionalInt.empty();
        }
        byName.remove(request.getName());
        deletions.put(known.getNumber(), step);
        noteIfUnswept(known.getNumber());
        withMaxIds.remove(known.getNumber());
        version = snapshot;
        return OptionalInt.of(known.getNumber());
    }

    StoredSpaces stored() {
        var stored = StoredSpaces.newBuilder().setVersion(version).addAllSpaces(byName.values());
        deletions.forEach((number, step) ->
                stored.addDeleted(DeletedSpace.newBuilder().setNumber(number).setStep(step)));
        history.store(stored);
        return stored.build();
    }

    /** Takes on a later state of itself. */
    void reach(StoredSpaces stored) {
        byName.clear();
        withMaxIds.clear();
        version = stored.getVersion();
        history.reach(stored);
        stored.getSpacesList().forEach(this::add);
        for (DeletedSpace deleted : stored.getDeletedList()) {
            deletions.put(deleted.getNumber(), deleted.getStep());
            noteIfUnswept(deleted.getNumber());
            lastNumber = Math.max(lastNumber, deleted.getNumber());
        }
    }

    private void add(NumberedSpace space) {
        byName.put(space.getSpace().getName(), space);
        lastNumber = Math.max(lastNumber, space.getNumber());
        if (space.getSpace().hasMaxIds()) {
            withMaxIds.add(space.getNumber());
        } else {
            withMaxIds.remove(space.getNumber());
        }
    }
}
