/** Encodes the changes of results, and hands them to the host. */
@NullMarked
package io.starling.index.results;

import org.jspecify.annotations.NullMarked;
