/**
 * Reads and writes the ledger's files, those of earlier releases too. It knows no other node and no clock. Whatever
 * touches the disk blocks, and runs off the actor's thread.
 */
@NullMarked
package io.starling.cluster.ledger.files;

import org.jspecify.annotations.NullMarked;
