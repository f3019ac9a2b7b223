/** The boxes of regions: their form on the wire, and finding those that hold a place. It uses only the model's geometry. */
@NullMarked
package io.starling.cluster.bounds;

import org.jspecify.annotations.NullMarked;
