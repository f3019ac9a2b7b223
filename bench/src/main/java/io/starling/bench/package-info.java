/** The bench commands: their options, and the files in which several machines record one load. */
@NullMarked
package io.starling.bench;

import org.jspecify.annotations.NullMarked;
