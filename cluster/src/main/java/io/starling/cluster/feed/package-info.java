/**
 * Carries each shard's contents and changes from the ledger to the region hosts. {@link
 * io.starling.cluster.feed.FeedPublisher} is the ledger's end, and {@link io.starling.cluster.feed.FeedReader} the
 * host's. It knows neither the tables' layout nor the index.
 *
 * <p>Limits: a message has under 8 MB, and a session 12 MB on its way. A copy remembers three seconds of changes. A host
 * that needs older ones, or over 64 MB of long labels at once, or has a quarter of its heap waiting, loses its regions, and they are loaded anew.
 */
@NullMarked
package io.starling.cluster.feed;

import org.jspecify.annotations.NullMarked;
