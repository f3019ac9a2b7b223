/** What a protocol may ask of the world: time, randomness, messages and a disk. */
@NullMarked
package io.starling.cluster.env;

import org.jspecify.annotations.NullMarked;
