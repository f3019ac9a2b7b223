/**
 * Runs the cluster from the node that leads: decides each change of configuration, and tells every member its part. No
 * cut and no failover waits for it, so it takes its time.
 *
 * <p>One change is under way at most. Each round looks at every member and region, which takes a quarter of a core among
 * 1,000 nodes. A new leader goes on from the replicated state alone.
 */
@NullMarked
package io.starling.cluster.manager;

import org.jspecify.annotations.NullMarked;
