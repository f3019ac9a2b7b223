/**
 * Makes road maps from OpenStreetMap extracts. {@code Extract} reads the file, {@code Signs} says what its tags allow, {@code
 * Streets} and {@code Bans} apply that to the roads, and {@code Turns} writes the map. Only this uses GraphHopper, which no node loads.
 */
@NullMarked
package io.starling.cli.maps;

import org.jspecify.annotations.NullMarked;
