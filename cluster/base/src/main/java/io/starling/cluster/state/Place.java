package io.starling.cluster.state;

import io.starling.cluster.wire.Absence;
import io.starling.cluster.wire.NodeRecord;
import java.util.Collection;
import java.util.Locale;
import java.util.stream.Stream;

/** The kinds of places whose nodes fail together. */
public enum Place {
    MACHINE,
    ZONE;

    /** With this many places, a cluster can outlive any one of them. */
    public static final int ENOUGH = 3;

    /** The name of the node's place of this kind. */
    public String of(NodeRecord node) {
        return this == MACHINE ? node.getMachine() : node.getZone();
    }

    /** How many places these nodes are in, counted up to {@link #ENOUGH}. */
    public int spanOf(Collection<NodeRecord> nodes) {
        return (int) nodes.stream().map(this::of).distinct().limit(ENOUGH).count();
    }

    /** Those of the absent nodes whose place of this kind is awaited. */
    public Stream<NodeRecord> awaitedAmong(Collection<Absence> absences) {
        return absences.stream().filter(this::isAwaited).map(Absence::getNode);
    }

    public boolean isAwaited(Absence absence) {
        return this == MACHINE ? absence.getMachineAwaited() : absence.getZoneAwaited();
    }

    public String noun() {
        return name().toLowerCase(Locale.ROOT);
    }
}
