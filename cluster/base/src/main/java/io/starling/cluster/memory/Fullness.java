package io.starling.cluster.memory;

import io.starling.cluster.rows.GrowthLimit;
import java.util.List;

/**
 * How full the cluster is, which its fullest node decides.
 *
 * @param share of that node's budget. From 1 on, new ids are refused.
 * @param growthLimit what gateways give their batches, or {@link GrowthLimit#ANY} while no copy has reported
 * @param problems for the status
 */
public record Fullness(double share, int growthLimit, List<String> problems) {
    public static final Fullness UNKNOWN = new Fullness(0, GrowthLimit.ANY, List.of());
}
