/** The two rules by which every hop of a write keeps to what the next one takes. No clock, I/O or threads. */
@NullMarked
package io.starling.api.flow;

import org.jspecify.annotations.NullMarked;
