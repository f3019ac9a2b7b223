package io.starling.cluster.memory;

import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.RegionReport;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one member has last said of its memory.
 *
 * @param hosts how many region hosts it runs
 * @param heapBytes 0 if it has not been heard from
 */
public record NodeMemory(String name, int hosts, long heapBytes, List<CopyReport> copies, List<HostReport> reports) {
    /**
     * The share of a heap that objects, labels and keys may take. The rest is for queries, buffers and the collector,
     * and for the data of a node that fails.
     */
    public static final double DATA_SHARE = 0.4;

    /** Of that budget. */
    private static final double EASY_SHARE = 0.7;

    /** How many {@link #marginBytes margins} past its room a node makes the cluster refuse marks. */
    public static final double MARGINS_TO_CEILING = (MemoryGauge.CEILING_SHARE - EASY_SHARE) / (1 - EASY_SHARE);

    public static NodeMemory unheard(String name, int hosts) {
        return new NodeMemory(name, hosts, 0, List.of(), List.of());
    }

    /** The share of its budget that its copies take alone. */
    public double ledgerShare() {
        return shareOf(ledgerBytes());
    }

    /** The share of its budget that so much would take. */
    public double shareOf(double bytes) {
        return heapBytes == 0 ? 0 : bytes / budgetBytes();
    }

    /** How much its regions may hold before other nodes should get some. */
    public long roomBytes() {
        double heldBytes = ledgerBytes() - spareBytes();
        return heapBytes == 0 ? Long.MAX_VALUE : (long) (EASY_SHARE * budgetBytes() - heldBytes);
    }

    /** What is left of its budget once that room is used. */
    public long marginBytes() {
        return (long) ((1 - EASY_SHARE) * budgetBytes());
    }

    boolean takesData() {
        return heapBytes > 0 && (hosts > 0 || !copies.isEmpty());
    }

    double budgetBytes() {
        return DATA_SHARE * (double) heapBytes;
    }

    double ledgerBytes() {
        return (double)
                copies.stream().mapToLong(copy -> copy.getSize().getHeld()).sum();
    }

    double spareBytes() {
        return (double)
                copies.stream().mapToLong(copy -> copy.getSize().getSpare()).sum();
    }

    /** With room for one more region, since a split, a move or a repair builds the new before it drops the old. */
    double regionBytes(double oneMore) {
        return hosts == 0 ? 0 : bytesOfRegions(true) + Math.max(oneMore, bytesOfRegions(false));
    }

    /** What it holds now, with no allowance for what may come. */
    double measuredBytes() {
        return ledgerBytes() + bytesOfRegions(true) + bytesOfRegions(false);
    }

    double largestRegionBytes() {
        return (double) regions().mapToLong(RegionReport::getBytes).max().orElse(0);
    }

    /** The snapshot up to which its regions' bytes count every write. */
    long snapshot() {
        return reports.stream()
                .mapToLong(HostReport::getSnapshot)
                .filter(snapshot -> snapshot != 0)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private double bytesOfRegions(boolean ready) {
        return (double) regions()
                .filter(region -> region.getReady() == ready)
                .mapToLong(RegionReport::getBytes)
                .sum();
    }

    private Stream<RegionReport> regions() {
        return reports.stream().flatMap(host -> host.getRegionsList().stream());
    }
}
