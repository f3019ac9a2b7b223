/** Owns a region's objects and their recent changes. This is all that a region without queries keeps. */
@NullMarked
package io.starling.index.objects;

import org.jspecify.annotations.NullMarked;
