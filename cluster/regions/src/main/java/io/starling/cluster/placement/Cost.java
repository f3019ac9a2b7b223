package io.starling.cluster.placement;

import io.starling.cluster.wire.PlaceSample;
import org.jspecify.annotations.Nullable;

/** What has been learnt about one box. Times are shares of a thread of the usual speed. */
final class Cost {
    /** Whether its counts come from a report, or from the boxes that it was drawn from. */
    boolean known;

    boolean timed;
    double objects;
    double bytes;

    /** The queries that are centred in it. */
    double queries;

    /** The queries that reach in from other boxes. */
    double guests;

    double rowsBusy;
    double queriesBusy;

    /** What its queries took in about the last second. */
    double burst;

    /** What each copy pays. */
    double ofObjects;

    /** What a copy pays on top once it has any queries, for keeping its objects ready to be searched. */
    double ofServing;

    /** What the copies pay between them, by their shares. */
    double ofQueries;

    /** How many copies its queries have lately needed. Negative until it is first worked out. */
    double copiesNeeded = -1;

    final Evidence tooLarge = new Evidence();
    final Overflow overflow = new Overflow();

    /** The last sample that was looked at, while it is too large. */
    @Nullable
    PlaceSample sample;

    /** Whether no line could be drawn from that. */
    boolean indivisible;

    /** What its own queries cost. Guests count for nothing in a box's size, since a cut only makes more of them. */
    double ofOwnQueries() {
        return guests == 0 ? ofQueries : ofQueries * queries / (queries + guests);
    }

    double size() {
        return ofObjects + ofServing + ofOwnQueries();
    }

    /** What a copy pays that has this part of the queries. */
    double ofCopy(double queryPart) {
        return ofObjects + (queryPart > 0 ? ofServing + queryPart * ofQueries : 0);
    }

    /** Takes on a part of another box's objects and a part of its queries. */
    void add(Cost whole, double objectPart, double queryPart) {
        known = true;
        objects += objectPart * whole.objects;
        bytes += objectPart * whole.bytes;
        rowsBusy += objectPart * whole.rowsBusy;
        ofObjects += objectPart * whole.ofObjects;
        ofServing += objectPart * whole.ofServing;
        queries += queryPart * whole.queries;
        copiesNeeded = Math.max(0, copiesNeeded) + queryPart * Math.max(0, whole.copiesNeeded);
        queriesBusy += queryPart * whole.queriesBusy;
        ofQueries += queryPart * whole.ofQueries;
    }
}
