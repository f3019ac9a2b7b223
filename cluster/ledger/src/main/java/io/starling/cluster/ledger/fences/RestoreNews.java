package io.starling.cluster.ledger.fences;

import org.jspecify.annotations.Nullable;

/**
 * What a backup has changed of one object, which decides what its visits count for.
 *
 * @param restored it has brought a new report or removal
 * @param otherFix it has changed the place or the expiry
 * @param earlier the object's traits, if it has changed them
 */
record RestoreNews(
        Testimony testimony,
        boolean restored,
        boolean otherFix,
        @Nullable Traits earlier) {}
