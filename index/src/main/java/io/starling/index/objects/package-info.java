/**
 * Owns a region's objects and their recent changes, which is all that a region without queries keeps. Uses {@code labels},
 * and knows nothing of cells or queries.
 */
@NullMarked
package io.starling.index.objects;

import org.jspecify.annotations.NullMarked;
