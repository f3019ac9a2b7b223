/** Owns the traffic that makes a history. It judges nothing. All its state belongs to one thread. */
@NullMarked
package io.starling.verify.drive;

import org.jspecify.annotations.NullMarked;
