package io.starling.cluster.ledger.catalog;

import com.google.common.collect.LinkedListMultimap;
import io.starling.cluster.wire.CatalogHead;
import io.starling.cluster.wire.StoredEdition;
import io.starling.model.FenceRules;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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
    private static final int MOST_BURIED_AT_ONCE = 16_384;

    private final Editions editions;

    // All oldest first.
    private final Map<String, Edition> named = new LinkedHashMap<>();
    private final ArrayDeque<Edition> graves = new ArrayDeque<>();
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

    /** Stands for the name's last deletion among the graves, with a snapshot that is no earlier. */
    @Nullable
    Edition buried(String name) {
        long hash = Graves.hashOf(name);
        for (Iterator<Edition> newest = graves.descendingIterator(); newest.hasNext(); ) {
            Edition next = newest.next();
            OptionalLong version = Graves.versionIn(next.graves, hash);
            if (version.isPresent()) {
                var deletion = StoredEdition.newBuilder().setSnapshot(next.graves.getSnapshot());
                deletion.getRowBuilder().getDeleteBuilder().setName(name).setVersion(version.getAsLong());
                return new Edition((next.source == null ? deletion : deletion.setSource(next.source)).build());
            }
        }
        return null;
    }

    void add(Edition edition) {
        if (edition.isGraves()) {
            graves.add(edition);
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
        while (!graves.isEmpty()
                && gravesWeight / TABLES_OF_GRAVES > ceiling
                && snapshot - graves.getFirst().graves.getSnapshot() >= FenceRules.LEAST_DELETION_MICROS) {
            forgotten = Math.max(forgotten, graves.getFirst().graves.getSnapshot());
            dropOldestGraves();
        }
        if (named.size() < FEW
                || namedWeight / TABLES_OF_NAMED <= ceiling
                || (!graves.isEmpty() && graves.getLast().snapshot == snapshot)) {
            return List.of();
        }
        List<Edition> oldest = named.values().stream()
                .limit(Math.min(MOST_BURIED_AT_ONCE, named.size() / 2))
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
        gravesWeight -= oldest.weight();
        gravesAfter = Math.max(gravesAfter, oldest.serial);
        lapsed.put(oldest.name, oldest);
    }
}
