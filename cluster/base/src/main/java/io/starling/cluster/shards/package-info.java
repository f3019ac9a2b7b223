/** The 64 shards of the ledger, and sets of them. It uses no other package. */
@NullMarked
package io.starling.cluster.shards;

import org.jspecify.annotations.NullMarked;
