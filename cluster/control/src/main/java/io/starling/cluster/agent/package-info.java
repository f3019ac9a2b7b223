/**
 * A node's link to the manager: answers its polls, passes its views to the node's other actors, and puts admin calls to it.
 *
 * <p>It decides nothing, and is on no write's or result's way. At most 1,000 calls wait, each for two seconds.
 */
@NullMarked
package io.starling.cluster.agent;

import org.jspecify.annotations.NullMarked;
