package io.starling.cluster.queries;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The standing parts by id. An id is a slot and the count of its uses, so that a late entry finds nothing. */
final class PartTable {
    /** Standing parts' ids lie below this. */
    static final long ID_LIMIT = 1L << 47;

    private static final int SLOT_BITS = 24;
    private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

    private final List<@Nullable Part> parts = new ArrayList<>();

    /** Beside the parts, so that a search by region reads one array and a few routes. */
    private final List<@Nullable Route> routes = new ArrayList<>();

    /** The next id of each free slot. */
    private final LongArrayList free = new LongArrayList();

    int size() {
        return parts.size() - free.size();
    }

    int slots() {
        return parts.size();
    }

    static int slotOf(long id) {
        return (int) id & SLOT_MASK;
    }

    static int useOf(long id) {
        return (int) (id >>> SLOT_BITS);
    }

    /** Gives the part a slot, which it keeps while its plan ends and begins again. */
    void add(Part part) {
        if (free.isEmpty()) {
            free.add(parts.size());
            parts.add(null);
            routes.add(null);
        }
        part.id = free.popLong();
        parts.set(slotOf(part.id), part);
    }

    /** The part has begun, perhaps in another region than before. */
    @SuppressWarnings("ReferenceEquality") // Storing the same route again would still make work for the collector.
    void onBegun(Part part) {
        if (routes.get(slotOf(part.id)) != part.route) {
            routes.set(slotOf(part.id), part.route);
        }
    }

    /** Gives the part an id that no host knows yet. */
    void onEnded(Part part) {
        part.id = (part.id + (1L << SLOT_BITS)) & (ID_LIMIT - 1);
    }

    /** The part has ended. */
    void remove(Part part) {
        parts.set(slotOf(part.id), null);
        routes.set(slotOf(part.id), null);
        free.add(part.id);
    }

    @Nullable
    Part find(long id) {
        Part part = parts.get(slotOf(id));
        return part != null && part.id == id ? part : null;
    }

    /** Returns the part in the slot, if there is one that has not ended and its route passes the test. */
    @Nullable
    Part at(int slot, Predicate<Route> test) {
        Route route = routes.get(slot);
        Part part = route != null && test.test(route) ? parts.get(slot) : null;
        return part == null || part.plan.ended ? null : part;
    }

    /** The action may add and remove parts. */
    void forEach(Predicate<Route> test, Consumer<Part> action) {
        for (int slot = 0; slot < parts.size(); slot++) {
            Part part = at(slot, test);
            if (part != null) {
                action.accept(part);
            }
        }
    }
}
