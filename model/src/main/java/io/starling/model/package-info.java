/** The limits, the rules for valid input, and an object's state. No clock, I/O or threads. */
@NullMarked
package io.starling.model;

import org.jspecify.annotations.NullMarked;
