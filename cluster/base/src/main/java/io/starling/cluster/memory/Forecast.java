package io.starling.cluster.memory;

import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.TableSize;
import java.util.List;

/** What the data would take on a node, from the tables' sizes, which are known before anything is copied or built. */
public final class Forecast {
    static final int REGION_COPIES = 2;

    private final double copyBytes;
    private final double indexedBytes;
    private final double hostsHeapBytes;

    /**
     * @param members all that have the data now
     * @param serving those of them that would share the regions, if they run hosts
     */
    public Forecast(List<NodeMemory> members, List<NodeMemory> serving) {
        List<TableSize> tables = MemoryGauge.largestCopies(members);
        copyBytes = tables.stream()
                .mapToLong(size -> size.getHeld() - size.getSpare())
                .average()
                .orElse(0);
        indexedBytes = Shards.COUNT
                * tables.stream().mapToLong(TableSize::getIndexed).average().orElse(0);
        // Regions go where there is room, so in the end they are shared out by heap.
        List<NodeMemory> hosts =
                serving.stream().filter(node -> node.hosts() > 0).toList();
        hostsHeapBytes = hosts.size()
                * hosts.stream()
                        .mapToLong(NodeMemory::heapBytes)
                        .filter(bytes -> bytes > 0)
                        .average()
                        .orElse(0);
    }

    /** How full the status would call the node with so many copies, as a share of its budget. */
    public double share(NodeMemory node, int copies) {
        return node.shareOf(copies * copyBytes + fairBytes(node));
    }

    /** How full the status would call these nodes, if so many copies in all filled them alike. */
    public double evenShare(List<NodeMemory> nodes, int copies) {
        double budgetBytes = nodes.stream().mapToDouble(NodeMemory::budgetBytes).sum();
        double regionBytes = nodes.stream().mapToDouble(this::fairBytes).sum();
        return budgetBytes == 0 ? 0 : (copies * copyBytes + regionBytes) / budgetBytes;
    }

    /** The most copies with which it stays within this share, and with which its data stays below the ceiling. */
    public int room(NodeMemory node, double share) {
        double freeBytes = Math.min(
                share * node.budgetBytes() - fairBytes(node),
                MemoryGauge.CEILING_SHARE * node.budgetBytes() - regionBytes(node, hostsHeapBytes));
        return node.heapBytes() == 0
                ? Shards.COUNT
                : (int) Math.max(0, Math.min(Shards.COUNT, freeBytes / Math.max(1, copyBytes)));
    }

    /** Its share of the regions if a node like it fails. */
    double fairBytes(NodeMemory node) {
        return regionBytes(node, hostsHeapBytes - (double) node.heapBytes());
    }

    private double regionBytes(NodeMemory node, double sharingHeapBytes) {
        double heapBytes = node.hosts() == 0 ? 0 : (double) node.heapBytes();
        return indexedBytes * Math.min(1, REGION_COPIES * heapBytes / Math.max(1, sharingHeapBytes));
    }
}
