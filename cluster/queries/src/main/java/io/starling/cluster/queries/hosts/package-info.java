/**
 * Owns what a gateway knows of the region hosts: which has which box, how far each has come, and which to avoid. It
 * alone sends them messages, and knows nothing of queries.
 */
@NullMarked
package io.starling.cluster.queries.hosts;

import org.jspecify.annotations.NullMarked;
