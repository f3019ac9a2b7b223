/** The operations that a node offers to its public interfaces. Every method may be called from any thread. */
@NullMarked
package io.starling.cluster.port;

import org.jspecify.annotations.NullMarked;
