package io.starling.cluster.memory;

import io.starling.cluster.env.Shards;
import io.starling.cluster.ledger.rows.Room;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.TableSize;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;

/**
 * How full the cluster is, which its fullest node decides.
 *
 * @param share of that node's budget. From 1 on, new ids are refused.
 * @param room what gateways give their rows, or {@link Room#ANY} while no copy has reported
 * @param problems for the status
 */
public record Fullness(double share, int room, List<String> problems) {
    public static final Fullness UNKNOWN = new Fullness(0, Room.ANY, List.of());

    private static final double WARNING_SHARE = 0.75;

    /** Between the budget and this, the fleet that is there can still change its tags and be claimed. */
    private static final double CEILING_SHARE = 1.2;

    private static final int REGION_COPIES = 2;
    private static final String LOPSIDED = "One shard has far more data than the others, and is at or near its share of"
            + " the memory. Look for one object that gets very many marks.";

    /** Takes every member. */
    public static Fullness of(List<NodeMemory> members) {
        List<TableSize> tables = largestCopies(members);
        if (tables.isEmpty()) {
            return UNKNOWN;
        }
        double indexedBytes = Shards.COUNT
                * tables.stream().mapToLong(TableSize::getIndexed).average().orElse(0);
        int hosts = Math.max(1, members.stream().mapToInt(NodeMemory::hosts).sum());
        double share = 0;
        String fullest = "";
        double freeBytes = Long.MAX_VALUE;
        for (NodeMemory node : members) {
            if (node.takesData()) {
                // Expired objects may all report again, and a region that is behind or loading has more to come.
                double fairBytes = indexedBytes * Math.min(1, (double) REGION_COPIES * node.hosts() / hosts);
                double bytes = node.ledgerBytes() + Math.max(fairBytes, node.regionBytes());
                double own = (bytes - node.spareBytes()) / node.budgetBytes();
                fullest = own > share ? node.name() : fullest;
                share = Math.max(share, own);
                freeBytes = Math.min(freeBytes, CEILING_SHARE * node.budgetBytes() - bytes);
            }
        }
        // Even if all that the tables gain goes to one node, it fits there.
        LongSummaryStatistics weights =
                tables.stream().mapToLong(TableSize::getWeight).summaryStatistics();
        double freePerShard = freeBytes / Shards.COUNT;
        int room = Room.of((long) (weights.getAverage() + freePerShard), share < 1);
        if (share >= WARNING_SHARE) {
            return new Fullness(share, room, List.of(describe(fullest, share)));
        }
        double lopsided = ((double) weights.getMax() - weights.getAverage()) / Math.max(1, freePerShard);
        return lopsided < WARNING_SHARE
                ? new Fullness(share, room, List.of())
                : new Fullness(Math.min(1, lopsided), room, List.of(LOPSIDED));
    }

    /** Of each shard that has reported. A copy that is catching up is smaller than it will be. */
    private static List<TableSize> largestCopies(List<NodeMemory> members) {
        TableSize[] byShard = new TableSize[Shards.COUNT];
        for (NodeMemory node : members) {
            for (CopyReport copy : node.copies()) {
                TableSize known = byShard[copy.getShard()];
                if (known == null || copy.getSize().getWeight() > known.getWeight()) {
                    byShard[copy.getShard()] = copy.getSize();
                }
            }
        }
        return Arrays.stream(byShard).filter(Objects::nonNull).toList();
    }

    private static String describe(String node, double share) {
        return "Node " + node + " has used " + (int) (100 * share) + "% of its memory for objects, tags and keys. "
                + (share < 1 ? "New ids will be refused at 100%" : "New ids are refused")
                + ", and new tags and keys at "
                + Math.round(100 * CEILING_SHARE) + "%. Add nodes or memory, or run `starling forget`.";
    }
}
