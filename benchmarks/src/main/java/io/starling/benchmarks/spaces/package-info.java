/** Measures what it costs to keep many fleets apart by spaces, and by tags. */
@NullMarked
package io.starling.benchmarks.spaces;

import org.jspecify.annotations.NullMarked;
