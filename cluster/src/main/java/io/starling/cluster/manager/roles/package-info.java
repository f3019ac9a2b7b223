/** Chooses the gateways, ledger nodes, voters and relays, and where the copies of each shard are. */
@NullMarked
package io.starling.cluster.manager.roles;

import org.jspecify.annotations.NullMarked;
