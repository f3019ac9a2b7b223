/**
 * Owns the subscribers' streams: their watches, the frames that they get, and what each progress may claim. It knows of a
 * host only which snapshots that has reported. Only {@code Inbox}, {@code CheckedOp} and {@code Mailbox} run on callers'
 * threads. A stream's waiting operations and unsent frames are bounded in bytes.
 */
@NullMarked
package io.starling.cluster.queries.streams;

import org.jspecify.annotations.NullMarked;
