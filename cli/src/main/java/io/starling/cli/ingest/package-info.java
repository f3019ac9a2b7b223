/**
 * Moves positions from Kafka to a cluster. Uses Kafka's client, Starling's client and the JSON reader, and keeps no
 * state of its own: the consumer group's offsets say what is done, and the cluster has a copy of them.
 */
@NullMarked
package io.starling.cli.ingest;

import org.jspecify.annotations.NullMarked;
