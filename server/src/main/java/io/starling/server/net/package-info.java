/** Sockets, addresses and certificates, shared by the transport and the public interfaces. It knows no message and no actor. */
@NullMarked
package io.starling.server.net;

import org.jspecify.annotations.NullMarked;
