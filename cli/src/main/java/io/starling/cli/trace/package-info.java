/** Owns trace files: reads JSON Lines and CSV into timed operations, and plays them through the client. */
@NullMarked
package io.starling.cli.trace;

import org.jspecify.annotations.NullMarked;
