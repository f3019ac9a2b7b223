/**
 * Owns the check of fences' events against writes, for {@code verify} and for the bench. It knows only the public messages.
 * It covers enters and leaves, but not fences that wait or count crossings.
 */
@NullMarked
package io.starling.verify.fences;

import org.jspecify.annotations.NullMarked;
