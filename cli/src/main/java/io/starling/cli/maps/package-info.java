/** Makes road maps from OpenStreetMap extracts. Only this uses GraphHopper, which no node loads. */
@NullMarked
package io.starling.cli.maps;

import org.jspecify.annotations.NullMarked;
