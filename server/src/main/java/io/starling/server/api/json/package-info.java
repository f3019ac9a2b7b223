/** Turns JSON into the public messages and back, for the HTTP interface and the command line. No sockets. */
@NullMarked
package io.starling.server.api.json;

import org.jspecify.annotations.NullMarked;
