package io.starling.cluster.simulation;

import io.starling.cluster.env.NodeSettings.Role;
import java.util.EnumSet;
import java.util.Set;

/**
 * The machines of a {@link Drill}, like those of the measurements in {@code docs/sizing.md}. They are in three zones.
 * The first are large, and have one node. The others have two cores, and share the rest of the nodes.
 *
 * @param regionNodes unless it is all of them, roles are pinned: 15 nodes do the rest, so many have regions, and the others idle
 */
record Layout(int nodes, int regionNodes, int largeCores, int largeMachines) {
    static final int USUAL_LARGE_CORES = 4;
    static final int USUAL_LARGE_MACHINES = 27;

    private static final int MOST_MACHINES = 200;
    private static final int GATEWAYS = 6;
    private static final int LEDGER_NODES = 6;
    private static final int CENTRAL_NODES = 15;

    Layout(int nodes) {
        this(nodes, nodes, USUAL_LARGE_CORES);
    }

    Layout(int nodes, int regionNodes, int largeCores) {
        this(nodes, regionNodes, largeCores, USUAL_LARGE_MACHINES);
    }

    int machines() {
        return Math.min(nodes, MOST_MACHINES);
    }

    int machineOf(int node) {
        return node < MOST_MACHINES ? node : largeMachines + (node - MOST_MACHINES) % (MOST_MACHINES - largeMachines);
    }

    int coresOf(int machine) {
        return machine < largeMachines ? largeCores : 2;
    }

    /** Nodes that share a small machine run without the optimizing compiler. */
    double speedOf(int machine) {
        return nodes > MOST_MACHINES && machine >= largeMachines ? 0.45 : 1;
    }

    boolean hasApi(int node) {
        return node < (isPinned() ? GATEWAYS : MOST_MACHINES);
    }

    Set<Role> rolesOf(int node) {
        if (!isPinned()) {
            return EnumSet.allOf(Role.class);
        } else if (node < GATEWAYS) {
            return Set.of(Role.VOTER);
        } else if (node < CENTRAL_NODES) {
            return Set.of(node < GATEWAYS + LEDGER_NODES ? Role.LEDGER : Role.VOTER);
        }
        return node < CENTRAL_NODES + regionNodes ? Set.of(Role.REGIONS) : Set.of();
    }

    private boolean isPinned() {
        return regionNodes < nodes;
    }
}
