/** Puts a node's actors together, for a real process and for the simulation alike. */
@NullMarked
package io.starling.cluster.node;

import org.jspecify.annotations.NullMarked;
