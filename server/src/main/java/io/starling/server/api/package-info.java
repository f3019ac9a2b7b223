/** A gateway's public port, which HTTP and gRPC share. Reaches the cluster through its ports only. */
@NullMarked
package io.starling.server.api;

import org.jspecify.annotations.NullMarked;
