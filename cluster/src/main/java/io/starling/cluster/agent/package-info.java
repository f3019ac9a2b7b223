/** Speaks to the sequencer's leader for a node, and passes views and cuts to the node's other actors. */
@NullMarked
package io.starling.cluster.agent;

import org.jspecify.annotations.NullMarked;
