/**
 * Carries each shard's contents and changes from the ledger to the region hosts. {@link
 * io.starling.cluster.feed.FeedPublisher} is the ledger's end, and {@link io.starling.cluster.feed.FeedReader} the
 * host's. It knows neither the tables' layout nor the index.
 *
 * <p>A copy remembers a few seconds of changes. A host that needs older ones of a shard, or too many long labels at once, loads that shard anew.
 */
@NullMarked
package io.starling.cluster.feed;

import org.jspecify.annotations.NullMarked;
