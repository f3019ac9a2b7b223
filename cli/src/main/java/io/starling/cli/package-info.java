/** The starling command. It parses arguments and prints; the work is done by the other modules. */
@NullMarked
package io.starling.cli;

import org.jspecify.annotations.NullMarked;
