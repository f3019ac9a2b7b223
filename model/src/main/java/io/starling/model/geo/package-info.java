/** Places, boxes, distances and areas on the sphere. Depends on the public messages only. */
@NullMarked
package io.starling.model.geo;

import org.jspecify.annotations.NullMarked;
