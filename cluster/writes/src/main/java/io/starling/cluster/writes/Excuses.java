package io.starling.cluster.writes;

/**
 * What a write is told when it has waited in vain. A gateway sees only that it waits, so where the leader knows the cause, that
 * replaces the guess. Any thread may ask.
 */
final class Excuses {
    private volatile String fullDisks = "";

    /** Takes the leader's words, or an empty text. */
    void onFullDisks(String words) {
        fullDisks = words.isEmpty() ? "" : words + " A retry is safe.";
    }

    String forBacklog() {
        return knownOr("The cluster is overloaded. Send the writes again after the delay.");
    }

    String forSilence() {
        return knownOr("The ledger has not answered in time. A retry is safe.");
    }

    String forNoLog() {
        return knownOr("The node is out of touch with its cluster's leader. Try another node.");
    }

    private String knownOr(String guess) {
        String known = fullDisks;
        return known.isEmpty() ? guess : known;
    }
}
