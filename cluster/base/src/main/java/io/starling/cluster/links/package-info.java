/**
 * Decides what a link between two nodes carries next, and how much at a time. The server's sockets and the simulated
 * network both use it. It knows no protocol.
 */
@NullMarked
package io.starling.cluster.links;

import org.jspecify.annotations.NullMarked;
