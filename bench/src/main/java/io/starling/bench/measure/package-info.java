/** What a run measured, second by second, and the figures that follow from it. */
@NullMarked
package io.starling.bench.measure;

import org.jspecify.annotations.NullMarked;
