package io.starling.cluster.state;

import io.starling.cluster.wire.NodeRecord;
import java.util.stream.Stream;

/** The four ways in which a cluster is spread: its votes and its copies, each over machines and over zones. */
public enum Span {
    VOTING_MACHINES(Place.MACHINE, true, Place.ENOUGH),
    VOTING_ZONES(Place.ZONE, true, Place.ENOUGH),
    KEEPING_MACHINES(Place.MACHINE, false, 2),
    KEEPING_ZONES(Place.ZONE, false, Place.ENOUGH);

    public final Place place;
    /** With fewer places than this, no rule keeps the role spread over them. */
    public final int bindsFrom;

    private final boolean votes;

    Span(Place place, boolean votes, int bindsFrom) {
        this.bindsFrom = bindsFrom;
        this.place = place;
        this.votes = votes;
    }

    /** Whether the node has the role, and is not drained for good. */
    public boolean counts(NodeRecord node) {
        return (votes ? node.getMayVote() : node.getMayKeepCopies()) && node.getDrain() != NodeRecord.Drain.FULL;
    }

    public Stream<String> placesOf(Stream<NodeRecord> nodes) {
        return nodes.filter(this::counts).map(place::of).distinct();
    }

    /** How many places these nodes offer, counted up to {@link Place#ENOUGH}. */
    public int of(Stream<NodeRecord> nodes) {
        return (int) placesOf(nodes).limit(Place.ENOUGH).count();
    }

    public boolean bindsFor(Stream<NodeRecord> nodes) {
        return of(nodes) >= bindsFrom;
    }
}
