package io.starling.cluster.placement;

import io.starling.cluster.wire.PlaceSample;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One box in this round, with its copies. */
final class Tile {
    final Box box;

    /** The way from the globe to the box, with a 0 for each lower half and a 1 for each upper. */
    final String path;

    final Cost cost;

    /** Those that build or serve. */
    final List<Copy> copies = new ArrayList<>(2);

    final List<Copy> retiring = new ArrayList<>(0);

    /** The hosts on which a copy has just failed to load. */
    final List<Worker> failed = new ArrayList<>(0);

    /** Some of its objects, if a host has just found it too large for all of its memory. */
    @Nullable
    PlaceSample unfitSample;

    /** While it waits to replace other boxes together with its neighbours, the path of all that is redrawn. */
    @Nullable
    String redraws;

    /** Whether it is such another box, and serves only until then. */
    boolean outgoing;

    /** How many places its copies should report. */
    int sample;

    /** Whether it is to be divided as soon as its sample comes. */
    boolean dividing;

    Tile(Box box, String path, Cost cost) {
        this.box = box;
        this.path = path;
        this.cost = cost;
    }

    boolean any(Predicate<Copy> test) {
        for (Copy copy : copies) {
            if (test.test(copy)) {
                return true;
            }
        }
        return false;
    }

    boolean isServed() {
        return any(copy -> copy.serves() && !copy.isLost());
    }

    /** Whether it has no answers because the hosts have no memory for it. */
    boolean fitsNoHost() {
        return !isServed() && cost.overflow.isRecent();
    }

    /** Whether no step is under way. */
    boolean isSteady() {
        return !outgoing && !any(copy -> !copy.serves() || !copy.isReady() || copy.successor != null);
    }

    /** The copies that are neither lost nor being moved. */
    List<Copy> lasting() {
        List<Copy> lasting = new ArrayList<>(copies.size());
        for (Copy copy : copies) {
            if (copy.successor == null && !copy.isLost()) {
                lasting.add(copy);
            }
        }
        return lasting;
    }

    int shares() {
        int shares = 0;
        for (Copy copy : copies) {
            shares += copy.futureShare();
        }
        return shares;
    }

    /** The part of the box's queries that the copy will have. */
    double fraction(Copy copy) {
        return (double) copy.futureShare() / Math.max(1, shares());
    }

    /** Brings its hosts' loads up to date with its copies and their shares. */
    void reweigh() {
        double shares = Math.max(1, shares());
        for (Copy copy : copies) {
            if (copy.worker != null) {
                double load = outgoing || copy.successor != null ? 0 : cost.ofCopy(copy.futureShare() / shares);
                copy.worker.load += load - copy.load;
                copy.load = load;
            }
        }
    }
}
