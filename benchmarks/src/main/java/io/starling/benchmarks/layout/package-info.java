/** Prototypes of the layouts that journal 360 compares, fed by the bench's city. The product uses none of this code. */
@NullMarked
package io.starling.benchmarks.layout;

import org.jspecify.annotations.NullMarked;
