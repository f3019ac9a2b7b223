/** Carries each shard's contents and changes from the ledger to the region hosts. */
@NullMarked
package io.starling.cluster.feed;

import org.jspecify.annotations.NullMarked;
