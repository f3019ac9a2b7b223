/**
 * Runs the cluster from the node that leads: decides each change of configuration, and tells every member its part. No
 * cut and no failover waits for it, so it takes its time.
 */
@NullMarked
package io.starling.cluster.manager;

import org.jspecify.annotations.NullMarked;
