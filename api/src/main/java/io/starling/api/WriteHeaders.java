package io.starling.api;

import io.grpc.Metadata;

/** The metadata with which a {@code Write} call may describe its traffic. */
public final class WriteHeaders {
    /** {@code false} for a restore or a file's load, whose delays make no result stale. */
    public static final Metadata.Key<String> LIVE = Metadata.Key.of("starling-live", Metadata.ASCII_STRING_MARSHALLER);

    /** After so many ms the sender takes a request elsewhere, so the gateway refuses one that may have waited longer. */
    public static final Metadata.Key<String> PATIENCE_MS =
            Metadata.Key.of("starling-patience-ms", Metadata.ASCII_STRING_MARSHALLER);

    /**
     * {@code true} from a proxy that may send a request to several nodes, so no write is called refused. {@code false} from
     * a caller who knows that no other copy exists. Only that caller is told that a write was refused.
     */
    public static final Metadata.Key<String> MAY_REPEAT =
            Metadata.Key.of("starling-may-repeat", Metadata.ASCII_STRING_MARSHALLER);

    /**
     * The {@code IP:PORT} that the caller has connected to. If that is the node's own, no proxy is between them, which
     * counts as a {@link #MAY_REPEAT} of {@code false}.
     */
    public static final Metadata.Key<String> DIALED =
            Metadata.Key.of("starling-dialed", Metadata.ASCII_STRING_MARSHALLER);

    /** Up to 16 random hexadecimal digits, which tell a sender's request numbers from those of all others. */
    public static final Metadata.Key<String> RUN = Metadata.Key.of("starling-run", Metadata.ASCII_STRING_MARSHALLER);

    /** For a change of fences or spaces, what {@code WriteRequest.sent} is for writes. It is -1 while the time is not known. */
    public static final Metadata.Key<String> SENT = Metadata.Key.of("starling-sent", Metadata.ASCII_STRING_MARSHALLER);

    private WriteHeaders() {}
}
