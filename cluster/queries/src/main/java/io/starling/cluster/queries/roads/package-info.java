/** Ties queries by road to their maps on the way in, and gives their members costs on the way out. */
@NullMarked
package io.starling.cluster.queries.roads;

import org.jspecify.annotations.NullMarked;
