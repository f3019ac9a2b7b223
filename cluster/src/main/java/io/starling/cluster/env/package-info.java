/** What a protocol may ask of the world: time, randomness, messages and a disk. Also the few small types that all protocols share. */
@NullMarked
package io.starling.cluster.env;

import org.jspecify.annotations.NullMarked;
