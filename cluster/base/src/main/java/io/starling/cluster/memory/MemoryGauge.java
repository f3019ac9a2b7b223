package io.starling.cluster.memory;

import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.TableSize;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Turns what the members say of their memory into the cluster's {@link Fullness}, several times a second. */
public final class MemoryGauge {
    private static final double WARNING_SHARE = 0.75;

    /** Up to this, the fleet that is there can change its tags and be claimed, even in a full cluster that lost a node. */
    static final double CEILING_SHARE = 1.4;

    /** From here on, by what a node holds and not by what it may get, no absent object may come back. */
    private static final double EMERGENCY_SHARE = 1.6;

    private static final String LOPSIDED = "One shard has far more data than the others, and is at or near its share of"
            + " the memory. Look for one object that gets very many marks.";

    private static final String NO_RETURNS = " Until then, objects that have expired or were removed are refused too.";
    private static final int KEPT_WEIGHTS = 300;

    /** The tables' mean weight, by snapshot. */
    private final TreeMap<Long, Double> weights = new TreeMap<>();

    /** Takes every member. */
    public Fullness review(List<NodeMemory> members) {
        List<TableSize> tables = largestCopies(members);
        if (tables.isEmpty()) {
            return Fullness.UNKNOWN;
        }
        var forecast = new Forecast(members, members);
        double largestRegionBytes = members.stream()
                .mapToDouble(NodeMemory::largestRegionBytes)
                .max()
                .orElse(0);
        double weight = noteWeight(tables);
        double share = 0;
        String fullest = "";
        double ceiling = Double.MAX_VALUE;
        for (NodeMemory node : members) {
            if (node.takesData()) {
                // Reports miss expired objects, and regions that are yet to load.
                double fairBytes = forecast.fairBytes(node);
                // Another node's region that is larger than this one's whole share goes to a larger node.
                double oneMore = Math.max(node.largestRegionBytes(), Math.min(fairBytes, largestRegionBytes));
                double bytes = node.ledgerBytes() + Math.max(fairBytes, node.regionBytes(oneMore));
                double own = (bytes - node.spareBytes()) / node.budgetBytes();
                fullest = own > share ? node.name() : fullest;
                share = Math.max(share, own);
                // Even if all that the tables gain after its regions' snapshot goes to this node, it fits.
                double freeBytes = CEILING_SHARE * node.budgetBytes() - bytes;
                ceiling = Math.min(ceiling, Math.min(weight, weightAt(node.snapshot())) + freeBytes / Shards.COUNT);
            }
        }
        int growthLimit = GrowthLimit.of((long) ceiling, share < 1);
        for (NodeMemory node : members) {
            if (node.takesData() && node.measuredBytes() >= EMERGENCY_SHARE * node.budgetBytes()) {
                String problem = describe(node.name(), node.measuredBytes() / node.budgetBytes());
                return new Fullness(share, GrowthLimit.withoutReturns(growthLimit), List.of(problem + NO_RETURNS));
            }
        }
        if (share >= WARNING_SHARE) {
            return new Fullness(share, growthLimit, List.of(describe(fullest, share)));
        }
        double heaviest = (double) tables.stream()
                .mapToLong(size -> size.getWeight() + size.getMostKeys())
                .max()
                .orElse(0);
        return heaviest > 2 * weight && heaviest >= WARNING_SHARE * ceiling
                ? new Fullness(Math.min(1, heaviest / Math.max(1, ceiling)), growthLimit, List.of(LOPSIDED))
                : new Fullness(share, growthLimit, List.of());
    }

    /** What one copy of every shard takes. */
    public static double tableBytes(List<NodeMemory> members) {
        return (double)
                largestCopies(members).stream().mapToLong(TableSize::getHeld).sum();
    }

    /** How full these hosts are with their own copies and two regions of every box, as a share of their budgets. */
    public static double shareOfHosts(List<NodeMemory> members, List<NodeMemory> hosts) {
        double ledgerBytes = hosts.stream()
                .mapToDouble(node -> node.ledgerBytes() - node.spareBytes())
                .sum();
        return shareOf(ledgerBytes + Forecast.REGION_COPIES * indexedBytes(largestCopies(members)), hosts);
    }

    private static double indexedBytes(List<TableSize> tables) {
        return (double) tables.stream().mapToLong(TableSize::getIndexed).sum();
    }

    /** A node that is listed twice counts once. */
    private static double shareOf(double bytes, List<NodeMemory> nodes) {
        Map<String, Double> budgets = new HashMap<>();
        nodes.forEach(node -> budgets.put(node.name(), node.budgetBytes()));
        double budgetBytes =
                budgets.values().stream().mapToDouble(Double::doubleValue).sum();
        return budgetBytes == 0 ? 0 : bytes / budgetBytes;
    }

    private double noteWeight(List<TableSize> tables) {
        double weight =
                tables.stream().mapToLong(TableSize::getWeight).average().orElse(0);
        weights.put(tables.stream().mapToLong(TableSize::getSnapshot).max().orElse(0), weight);
        if (weights.size() > KEPT_WEIGHTS) {
            weights.pollFirstEntry();
        }
        return weight;
    }

    private double weightAt(long snapshot) {
        return Objects.requireNonNullElse(weights.floorEntry(snapshot), weights.firstEntry())
                .getValue();
    }

    /** Of each shard that has reported. A copy that is catching up is smaller than it will be. */
    static List<TableSize> largestCopies(List<NodeMemory> members) {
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
