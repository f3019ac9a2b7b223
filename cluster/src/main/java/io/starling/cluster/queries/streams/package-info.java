/**
 * Owns the subscribers' streams: their watches, the frames that they get, and what each progress may claim.
 */
@NullMarked
package io.starling.cluster.queries.streams;

import org.jspecify.annotations.NullMarked;
