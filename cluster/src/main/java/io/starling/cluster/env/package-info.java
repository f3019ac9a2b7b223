/**
 * What a protocol may ask of the world: time, randomness, messages, a disk and meters. It knows no protocol, and uses
 * only the wire's envelope. The server and the simulation each implement it.
 */
@NullMarked
package io.starling.cluster.env;

import org.jspecify.annotations.NullMarked;
