package io.starling.cluster.queries;

import it.unimi.dsi.fastutil.ints.IntArrayList;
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

    private final IntArrayList uses = new IntArrayList();
    private final IntArrayList free = new IntArrayList();

    int size() {
        return parts.size() - free.size();
    }

    int slots() {
        return parts.size();
    }

    void add(Part part) {
        if (free.isEmpty()) {
            free.add(parts.size());
            parts.add(null);
            routes.add(null);
            uses.add(0);
        }
        int slot = free.popInt();
        uses.set(slot, uses.getInt(slot) + 1);
        part.id = ((long) uses.getInt(slot) << SLOT_BITS | slot) & (ID_LIMIT - 1);
        parts.set(slot, part);
        routes.set(slot, part.route);
    }

    void remove(Part part) {
        int slot = (int) part.id & SLOT_MASK;
        parts.set(slot, null);
        routes.set(slot, null);
        free.add(slot);
    }

    @Nullable
    Part find(long id) {
        Part part = parts.get((int) id & SLOT_MASK);
        return part != null && part.id == id ? part : null;
    }

    /** Returns the part in the slot, if there is one and its route passes the test. */
    @Nullable
    Part at(int slot, Predicate<Route> test) {
        Route route = routes.get(slot);
        return route != null && test.test(route) ? parts.get(slot) : null;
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
