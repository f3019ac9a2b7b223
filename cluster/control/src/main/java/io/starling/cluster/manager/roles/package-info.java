/**
 * Chooses the gateways, ledger nodes, voters and relays, and where the copies of each shard are.
 *
 * <p>It only proposes changes, from the configuration and the members' last reports. There are 64 ledger nodes at most.
 */
@NullMarked
package io.starling.cluster.manager.roles;

import org.jspecify.annotations.NullMarked;
