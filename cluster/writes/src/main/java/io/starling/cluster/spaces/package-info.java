/**
 * What a gateway knows of the spaces, and how it holds each to its limits. The ledger's catalog has the list, the tables count
 * the ids, and the gateways tell each other of their writes and standing queries.
 */
@NullMarked
package io.starling.cluster.spaces;

import org.jspecify.annotations.NullMarked;
