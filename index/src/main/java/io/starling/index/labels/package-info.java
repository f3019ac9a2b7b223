/** Owns a region's tags, the sets of them that objects have, and the filters that queries have. Uses {@code store} only. */
@NullMarked
package io.starling.index.labels;

import org.jspecify.annotations.NullMarked;
