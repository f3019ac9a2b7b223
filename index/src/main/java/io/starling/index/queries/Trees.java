package io.starling.index.queries;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The queries by road whose trees are large, or likely to be, and which therefore wait behind all others. Smaller trees go first,
 * so a flood of dear queries holds up only those that are as dear. Among equals one is finished at a time, and then the newest, whose
 * caller is the likeliest still to wait.
 */
final class Trees {
    /** Each class of sizes has four times the arcs of the one before. Class 0 does not wait here. */
    private static final int CLASSES = 6;

    private static final int KINDS = 64;
    private static final int NONE = -1;

    private final QueryTable table;
    private IntLinkedOpenHashSet[] queues = {};
    /** By class, the query that has had the last turn and needs another. */
    private final int[] begun = new int[CLASSES];
    /** By the hash of a filter, the arcs that its trees here have lately had. A shortage is one of matches. */
    private int[] usualArcs = {};

    Trees(QueryTable table) {
        this.table = table;
        Arrays.fill(begun, NONE);
    }

    boolean isEmpty() {
        return firstClass() == NONE;
    }

    @SuppressWarnings("ReferenceEquality") // Empty queues are equal.
    boolean owns(IntLinkedOpenHashSet queue) {
        return Arrays.stream(queues).anyMatch(own -> own == queue);
    }

    /** Returns false if the query is not for here. */
    boolean add(RegionQuery query) {
        int size = classOf(query);
        if (size > 0 && queues.length == 0) {
            queues = new IntLinkedOpenHashSet[CLASSES];
            Arrays.setAll(queues, unused -> new IntLinkedOpenHashSet(0));
            usualArcs = new int[KINDS];
        }
        if (size > 0) {
            queues[size].addAndMoveToFirst(query.number);
        }
        return size > 0;
    }

    void remove(int number) {
        for (IntLinkedOpenHashSet queue : queues) {
            queue.remove(number);
        }
    }

    /** The turn takes the first of the queue that it is given, and puts it back if it is not finished. Returns false if it has only sorted one anew. */
    boolean giveTurn(Consumer<IntLinkedOpenHashSet> turn) {
        int size = firstClass();
        IntLinkedOpenHashSet queue = queues[size];
        if (queue.contains(begun[size])) {
            queue.addAndMoveToFirst(begun[size]);
        }
        RegionQuery query = table.get(queue.firstInt());
        if (classOf(query) > size) {
            queue.remove(query.number);
            queues[classOf(query)].add(query.number);
            return false;
        }
        turn.accept(queue);
        boolean unfinished = queue.remove(query.number);
        int kind = kindOf(query);
        if (!unfinished || arcsOf(query) > usualArcs[kind]) {
            usualArcs[kind] += (arcsOf(query) - usualArcs[kind]) / 8;
        }
        begun[size] = NONE;
        if (unfinished) {
            int next = Math.max(size, classOf(query));
            queues[next].addAndMoveToFirst(query.number);
            begun[next] = begun[next] == NONE ? query.number : begun[next];
        }
        return true;
    }

    private int firstClass() {
        for (int size = 1; size < queues.length; size++) {
            if (!queues[size].isEmpty()) {
                return size;
            }
        }
        return NONE;
    }

    private int classOf(RegionQuery query) {
        if (!(query instanceof NearestQuery near) || near.road == null) {
            return 0;
        }
        int arcs = Math.max(arcsOf(query), usualArcs.length == 0 ? 0 : usualArcs[kindOf(query)]);
        int size = 0;
        for (int most = RoadRuler.USUAL_ARCS; arcs >= most && size < CLASSES - 1; most *= 4) {
            size++;
        }
        return size;
    }

    private static int arcsOf(RegionQuery query) {
        return query instanceof NearestQuery near && near.road != null ? near.road.arcs() : 0;
    }

    private static int kindOf(RegionQuery query) {
        return (int) query.filter.hash & (KINDS - 1);
    }
}
