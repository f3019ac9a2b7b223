/**
 * A gateway's side of fences. It hands their changes to the gateway's log, and reads their definitions, members and
 * events from the ledger's copies. It keeps nothing that a reader could not get again from another gateway.
 */
@NullMarked
package io.starling.cluster.events;

import org.jspecify.annotations.NullMarked;
