package io.starling.cluster.ledger.catalog;

import com.google.common.collect.LinkedListMultimap;
import io.starling.api.v1.BackupId;
import io.starling.cluster.wire.CatalogHead;
import io.starling.cluster.wire.StoredEdition;
import io.starling.cluster.wire.StoredGraves;
import io.starling.model.FenceRules;
import io.starling.model.GravePairs;
import io.starling.model.SpacePrefix;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The deletions that keep late puts of a catalog's fences out. The newest are editions. When those outgrow their share of the memory,
 * the oldest become {@link Graves}, and when the graves do, the oldest of them are forgotten.
 */
final class Deletions {
    // These are part of the disk format. Each kind may weigh as much as so many tables may.
    private static final int TABLES_OF_NAMED = 2;
    private static final int TABLES_OF_GRAVES = 4;
    private static final int FEW = 256;

    private final Editions editions;

    // All oldest first.
    private final Map<String, Edition> named = new LinkedHashMap<>();
    private final ArrayDeque<Edition> graves = new ArrayDeque<>();
    private final Map<Integer, ArrayDeque<Edition>> gravesBySpace = new HashMap<>();
    /** Those that no longer count, but that a table may have yet to meet. */
    private final LinkedListMultimap<String, Edition> lapsed = LinkedListMultimap.create();

    private long namedWeight;
    private long gravesWeight;

    // As in the head.
    private long buriedThrough;
    private long gravesAfter;
    private long forgotten;

    Deletions(Editions editions) {
        this.editions = editions;
    }

    long weight() {
        return namedWeight + gravesWeight;
    }

    /** Any fence may have been deleted up to this snapshot. */
    long forgotten() {
        return forgotten;
    }

    @Nullable
    Edition get(String name) {
        return named.get(name);
    }

    List<Edition> lapsed(String name) {
        return lapsed.get(name);
    }

    /**
     * The deletions that a change of this name must outrank, by falling version. There can be several, since a backup's graves
     * are taken in without a look at each.
     */
    List<Edition> counting(String name) {
        List<Edition> found = new ArrayList<>();
        Edition last = named.get(name);
        if (last != null) {
            found.add(last);
        }
        // The space's own last deletion has outranked all that came before it.
        long own = last != null && last.source == null ? last.serial : 0;
        int space = SpacePrefix.spaceOf(name);
        long hash = GravePairs.hashOf(name);
        for (Iterator<Edition> newest = lotsOf(space).descendingIterator(); newest.hasNext(); ) {
            Edition lot = newest.next();
            if (lot.serial < own) {
                break;
            }
            for (Graves.Plot plot : Graves.plotsOf(lot.graves, space)) {
                OptionalLong version = new GravePairs(plot.pairs()).versionOf(hash);
                if (version.isPresent() && (plot.source() != null || own == 0)) {
                    found.add(standIn(name, version.getAsLong(), lot, plot.source()));
                    own = plot.source() == null ? lot.serial : own;
                }
            }
        }
        found.sort(Comparator.comparingLong(each -> -each.version));
        return found;
    }

    /** Its snapshot is no earlier than that at which the catalog got the deletion. */
    private static Edition standIn(String name, long version, Edition lot, @Nullable BackupId source) {
        var deletion = StoredEdition.newBuilder().setSnapshot(lot.graves.getSnapshot());
        deletion.getRowBuilder().getDeleteBuilder().setName(name).setVersion(version);
        return new Edition(
                (source == null ? deletion : deletion.setSnapshot(lot.snapshot).setSource(source)).build());
    }

    /** A plot stays whole through backups and restores. */
    boolean has(Graves.Plot plot) {
        return lotsOf(plot.space()).stream()
                .flatMap(lot -> Graves.plotsOf(lot.graves, plot.space()).stream())
                .anyMatch(known -> known.pairs().equals(plot.pairs()));
    }

    private ArrayDeque<Edition> lotsOf(int space) {
        return gravesBySpace.getOrDefault(space, new ArrayDeque<>(0));
    }

    /** Whether graves of that age must give way. Takes the most that a table may weigh. */
    boolean lacksRoomFor(StoredGraves lot, long ceiling, long snapshot) {
        return gravesWeight / TABLES_OF_GRAVES > ceiling
                && snapshot - lot.getSnapshot() >= FenceRules.LEAST_DELETION_MICROS;
    }

    void noteForgotten(StoredGraves lot) {
        forgotten = Math.max(forgotten, lot.getSnapshot());
    }

    void add(Edition edition) {
        if (edition.isGraves()) {
            graves.add(edition);
            for (int space : Set.copyOf(edition.graves.getSpacesList())) {
                gravesBySpace
                        .computeIfAbsent(space, absent -> new ArrayDeque<>())
                        .add(edition);
            }
            gravesWeight += edition.weight();
        } else {
            named.put(edition.name, edition);
            namedWeight += edition.weight();
        }
    }

    /** Takes out and returns the deletion that this edition follows. */
    @Nullable
    Edition giveWayTo(Edition next) {
        Edition known = named.remove(next.name);
        if (known != null) {
            namedWeight -= known.weight();
            if (known.fence != next.fence) {
                lapsed.put(known.name, known);
            }
        }
        return known;
    }

    /** Takes the most that a table may weigh. Returns the deletions that must become graves, of which a step has one lot at most. */
    List<Edition> makeRoom(long ceiling, long snapshot) {
        while (!graves.isEmpty() && lacksRoomFor(graves.getFirst().graves, ceiling, snapshot)) {
            noteForgotten(graves.getFirst().graves);
            dropOldestGraves();
        }
        if (named.size() < FEW
                || namedWeight / TABLES_OF_NAMED <= ceiling
                || (!graves.isEmpty() && graves.getLast().snapshot == snapshot)) {
            return List.of();
        }
        List<Edition> oldest = named.values().stream()
                .limit(Math.min(GravePairs.MOST, named.size() / 2))
                .toList();
        buriedThrough = oldest.get(oldest.size() - 1).serial;
        lapse(snapshot);
        return oldest;
    }

    void lapse(long snapshot) {
        for (Iterator<Edition> oldest = named.values().iterator(); oldest.hasNext(); ) {
            Edition deletion = oldest.next();
            if (deletion.serial > buriedThrough && snapshot - deletion.snapshot < FenceRules.DELETION_MICROS) {
                break;
            }
            oldest.remove();
            namedWeight -= deletion.weight();
            lapsed.put(deletion.name, deletion);
        }
        while (!graves.isEmpty()
                && (graves.getFirst().serial <= gravesAfter
                        || snapshot - graves.getFirst().graves.getSnapshot() >= FenceRules.DELETION_MICROS)) {
            dropOldestGraves();
        }
        free();
    }

    /** Lets go of the lapsed ones that all tables have met. */
    void free() {
        for (List<Edition> oldest = lapsed.values(); !oldest.isEmpty() && oldest.get(0).serial <= editions.floor(); ) {
            editions.forget(oldest.remove(0));
        }
    }

    CatalogHead.Builder addTo(CatalogHead.Builder head) {
        return head.setBuriedThrough(buriedThrough).setGravesAfter(gravesAfter).setDeletionsForgotten(forgotten);
    }

    void reach(CatalogHead head) {
        buriedThrough = head.getBuriedThrough();
        gravesAfter = head.getGravesAfter();
        forgotten = head.getDeletionsForgotten();
        lapse(head.getSnapshot());
    }

    private void dropOldestGraves() {
        Edition oldest = graves.removeFirst();
        for (int space : Set.copyOf(oldest.graves.getSpacesList())) {
            lotsOf(space).removeFirst();
            gravesBySpace.computeIfPresent(space, (same, lots) -> lots.isEmpty() ? null : lots);
        }
        gravesWeight -= oldest.weight();
        gravesAfter = Math.max(gravesAfter, oldest.serial);
        lapsed.put(oldest.name, oldest);
    }
}
