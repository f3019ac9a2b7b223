/**
 * What a protocol may ask of the world: time, randomness, messages, a disk and meters. It knows no protocol, and uses
 * only the wire's envelope. The server and the simulation each implement it. It also has the limits of time that all protocols share.
 */
@NullMarked
package io.starling.cluster.env;

import org.jspecify.annotations.NullMarked;
