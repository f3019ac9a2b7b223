package io.starling.cluster.ledger.table;

import io.starling.api.v1.FormerCluster;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.wire.LostTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The spans of time whose writes a table may lack since {@code recover}. A backup from within one knows better than the table,
 * except for what has changed since. No other backup does: the table has all that led to it, or else it is another cluster's.
 */
final class Losses {
    /** Oldest first. */
    final List<LostTime> all = new ArrayList<>();

    /**
     * How a backup ranks among {@link ChangeTimes}.
     *
     * @param outdates it replaces what last changed before this snapshot, which is 0 for most backups
     * @param changeTime that of what it puts back
     * @param clock the table's when the backup was taken
     */
    record Rank(long outdates, long changeTime, MarkClock clock) {}

    /** The time that a change gets now: that of the last recovery, or 0. */
    long changeTime() {
        return all.isEmpty() ? 0 : all.get(all.size() - 1).getUntil();
    }

    /** Whether the cluster had this id before a recovery. */
    boolean wasThis(long cluster) {
        return all.stream().anyMatch(lost -> lost.getClustersList().contains(cluster));
    }

    /** Each former id ended with the first recovery that names it. */
    static List<FormerCluster> formerClusters(List<LostTime> losses) {
        Map<Long, FormerCluster> former = new TreeMap<>();
        for (LostTime lost : losses) {
            var ended = FormerCluster.newBuilder().setLostAfter(lost.getAfter()).setRecovered(lost.getUntil());
            lost.getClustersList()
                    .forEach(id -> former.putIfAbsent(id, ended.setCluster(id).build()));
        }
        return List.copyOf(former.values());
    }

    /** Takes the object with the times that it has in its backup. */
    Rank rank(StoredObject stored, MarkClock present) {
        for (LostTime lost : all) {
            if (lost.getClustersList().contains(stored.getCluster()) && stored.getExported() > lost.getAfter()) {
                long exported = Math.min(stored.getExported(), lost.getUntil() - 1);
                return new Rank(exported, exported, new MarkClock(lost.getDownMicros()));
            }
        }
        return new Rank(0, changeTime(), present);
    }
}
