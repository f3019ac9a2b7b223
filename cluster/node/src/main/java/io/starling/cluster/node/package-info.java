/** Puts a node's actors together, for a real process and for the simulation alike. It may use every protocol, and no protocol uses it. */
@NullMarked
package io.starling.cluster.node;

import org.jspecify.annotations.NullMarked;
