/** Small collections of primitives that the other parts of the index share. Knows nothing of objects or queries. */
@NullMarked
package io.starling.index.store;

import org.jspecify.annotations.NullMarked;
