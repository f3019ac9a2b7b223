package io.starling.cluster.consensus;

import io.starling.cluster.wire.Claim;

/**
 * What a restarted member may have promised and forgotten.
 *
 * @param log it helps to elect no log that is older than this, its own included
 * @param spentTerm it votes in no term up to this
 */
record Floor(Claim log, int spentTerm) {
    /** For a seat that has never been used. */
    static final Floor NONE = new Floor(Claim.getDefaultInstance(), 0);
}
