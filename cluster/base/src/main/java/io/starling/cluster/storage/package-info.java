/** Owns the framing of checksummed records in files. Uses {@code env} only. */
@NullMarked
package io.starling.cluster.storage;

import org.jspecify.annotations.NullMarked;
