/** What both ends of the public interface do with its messages. No I/O or threads. */
@NullMarked
package io.starling.api;

import org.jspecify.annotations.NullMarked;
