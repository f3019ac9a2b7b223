/** Owns the rule of freshness, for {@code verify} and for the simulation. It knows only times and snapshots. */
@NullMarked
package io.starling.verify.fresh;

import org.jspecify.annotations.NullMarked;
