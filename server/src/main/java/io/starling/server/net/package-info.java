/** Sockets, addresses and certificates, shared by the transport and the public interfaces. */
@NullMarked
package io.starling.server.net;

import org.jspecify.annotations.NullMarked;
