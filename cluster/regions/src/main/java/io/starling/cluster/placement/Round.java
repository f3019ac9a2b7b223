package io.starling.cluster.placement;

import io.starling.cluster.wire.Reconfiguration;
import java.util.List;
import java.util.Set;

/**
 * What one round of placement has found.
 *
 * @param edits only regions, dropped regions and the last region's id, to be merged into one entry
 * @param holes whether some place has no serving copy once the edits apply
 * @param restoring whether some box has too few serving copies, and is going to get another
 * @param filling the nodes that are still taking up their share, as after a restart
 * @param problems sentences for the status
 * @param undrained the draining nodes that still have something to hand over
 */
public record Round(
        Reconfiguration edits,
        boolean holes,
        boolean restoring,
        Set<String> filling,
        List<String> problems,
        Set<String> undrained) {}
