/** Owns how old each snapshot is at a gateway, and so whether a result or an event is stale. It knows no query. */
@NullMarked
package io.starling.cluster.timeline;

import org.jspecify.annotations.NullMarked;
