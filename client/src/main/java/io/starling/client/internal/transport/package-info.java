/**
 * Event loops, connections and the words for their failures. It knows nothing of gateways, writes or queries.
 */
@NullMarked
package io.starling.client.internal.transport;

import org.jspecify.annotations.NullMarked;
