package io.starling.cluster.queries;

import io.starling.api.Bytes;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Reply;
import io.starling.model.geo.Footprint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One query that is answered once. Its parts run until their hosts have reported one and the same snapshot. */
final class OneShot {
    record Piece(long snapshot, int count, double lastMeters, boolean complete, Bytes change) {}

    record Part(OneShot shot, long id, Route route, List<Piece> pieces) {
        /** The newest piece up to the snapshot. */
        @Nullable
        Piece at(long snapshot) {
            for (int i = pieces.size() - 1; i >= 0; i--) {
                if (pieces.get(i).snapshot <= snapshot) {
                    return pieces.get(i);
                }
            }
            return null;
        }
    }

    final Search search;
    final Footprint footprint;
    final Reply<Answers> reply;
    final long arrivedNanos;

    List<Part> parts = List.of();

    /** The parts before this index have each had a piece, so that a host's frame need not look at them all. */
    int partsHeard;

    /** When it arrived, or a region last sent a piece of a large result. */
    long advancedNanos;

    double reachMeters = -1;
    int blindPlans;
    long heldBytes;

    OneShot(Search search, Footprint footprint, Reply<Answers> reply, long nowNanos) {
        arrivedNanos = nowNanos;
        advancedNanos = nowNanos;
        this.search = search;
        this.footprint = footprint;
        this.reply = reply;
    }

    /** A snapshot at which every part's result is whole, or 0. Each report of the slowest host is tried as it comes. */
    long commonSnapshot() {
        if (parts.size() == 1) {
            Piece last = parts.get(0).at(Long.MAX_VALUE);
            return last != null && last.complete ? last.snapshot : 0;
        }
        while (partsHeard < parts.size() && !parts.get(partsHeard).pieces.isEmpty()) {
            partsHeard++;
        }
        if (partsHeard < parts.size()) {
            return 0;
        }
        long snapshot = Long.MAX_VALUE;
        for (Part part : parts) {
            snapshot = Math.min(snapshot, part.route.link.newest());
        }
        for (Part part : parts) {
            Piece last = part.at(snapshot);
            if (last == null || !last.complete || !part.route.link.reported(snapshot)) {
                return 0;
            }
        }
        return snapshot;
    }
}
