/**
 * Tells the cluster how far behind its queue a sender is, on connections of its own. Uses {@code gateways}.
 */
@NullMarked
package io.starling.client.internal.sources;

import org.jspecify.annotations.NullMarked;
