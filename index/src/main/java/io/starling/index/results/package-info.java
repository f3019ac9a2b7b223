/** Encodes the changes of results, and hands them to the host. Reads {@code objects} and changes nothing. */
@NullMarked
package io.starling.index.results;

import org.jspecify.annotations.NullMarked;
