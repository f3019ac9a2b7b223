/** The gRPC service. Calls run on the event loop that read them, and no thread waits for a client. */
@NullMarked
package io.starling.server.api.grpc;

import org.jspecify.annotations.NullMarked;
