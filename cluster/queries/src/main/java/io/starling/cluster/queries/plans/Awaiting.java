package io.starling.cluster.queries.plans;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The plans that cannot publish until a host or a scout has come to some snapshot. None is looked at before that, so a host that
 * is many rounds late costs no more than one that is on time.
 */
final class Awaiting {
    /** By the number of the host or scout, and the snapshot. A plan stays in a list that it has left, until that is dropped. */
    private final Int2ObjectMap<Long2ObjectSortedMap<List<Plan>>> byHost = new Int2ObjectLinkedOpenHashMap<>();

    /** In place of whatever it has waited for. */
    void add(Plan plan, int host, long snapshot) {
        if (!waits(plan, host, snapshot)) {
            plan.awaited = host;
            plan.awaitedAt = snapshot;
            byHost.computeIfAbsent(host, first -> new Long2ObjectAVLTreeMap<>())
                    .computeIfAbsent(snapshot, first -> new ArrayList<>())
                    .add(plan);
        }
    }

    /** Takes out those for which the host has come far enough. */
    void release(int host, long newest, Consumer<Plan> to) {
        Long2ObjectSortedMap<List<Plan>> lists = byHost.get(host);
        while (lists != null && !lists.isEmpty() && lists.firstLongKey() <= newest) {
            long snapshot = lists.firstLongKey();
            for (Plan plan : lists.remove(snapshot)) {
                if (waits(plan, host, snapshot)) {
                    plan.awaited = 0;
                    to.accept(plan);
                }
            }
        }
    }

    /**
     * Forgets the plans that no longer wait for a host which may never speak again.
     *
     * @param before those that wait for a later snapshot are left alone, since most of them will soon go on
     */
    void tidy(long before) {
        byHost.forEach((host, lists) -> lists.headMap(before)
                .long2ObjectEntrySet()
                .removeIf(list -> {
                    list.getValue().removeIf(plan -> {
                        plan.awaited = plan.isPlaced() ? plan.awaited : 0;
                        return !waits(plan, host, list.getLongKey());
                    });
                    return list.getValue().isEmpty();
                }));
        byHost.values().removeIf(Long2ObjectSortedMap::isEmpty);
    }

    private static boolean waits(Plan plan, int host, long snapshot) {
        return plan.awaited == host && plan.awaitedAt == snapshot;
    }
}
