package io.starling.cluster.simulation;

/** A broken promise. It is an error so that no handler in the product takes it for its own. */
final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    enum Promise {
        DURABLE,
        EXACT,
        FRESH,
        /** Freshness, counted from the first try of each write, whatever came of that. */
        TRIED,
        NO_MINORITY,
        /** The cluster repairs itself and serves once the faults stop. */
        PROGRESS,
        /** The ports' own contracts, such as one reply for each request. */
        CONTRACT
    }

    final Promise promise;

    Violation(Promise promise, String message) {
        super(promise + ": " + message);
        this.promise = promise;
    }
}
