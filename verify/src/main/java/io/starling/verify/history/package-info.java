/** Owns the record of what a client sent and got, and its file. Knows only the public messages. */
@NullMarked
package io.starling.verify.history;

import org.jspecify.annotations.NullMarked;
