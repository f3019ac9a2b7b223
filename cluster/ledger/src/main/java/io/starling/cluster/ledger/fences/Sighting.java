package io.starling.cluster.ledger.fences;

import io.starling.model.ObjectState;

/**
 * What an event says of its object.
 *
 * @param millis the event's time
 */
record Sighting(long epoch, long seq, int lonE7, int latE7, long millis) {
    Sighting(ObjectState state, long millis) {
        this(state.epoch, state.seq, state.lonE7, state.latE7, millis);
    }
}
