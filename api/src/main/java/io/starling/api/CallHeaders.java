package io.starling.api;

import io.grpc.Metadata;

/** The metadata that any call may have. */
public final class CallHeaders {
    /** The {@code cluster_id} of a status. A node that is not known to be of that cluster refuses the call. */
    public static final Metadata.Key<String> CLUSTER =
            Metadata.Key.of("starling-cluster", Metadata.ASCII_STRING_MARSHALLER);

    /** The space that the call is about, for a caller who may choose. */
    public static final Metadata.Key<String> SPACE =
            Metadata.Key.of("starling-space", Metadata.ASCII_STRING_MARSHALLER);

    /** The snapshot that made that space, from a caller who means no later one of its name. */
    public static final Metadata.Key<String> SPACE_MADE =
            Metadata.Key.of("starling-space-made", Metadata.ASCII_STRING_MARSHALLER);

    /** A name for the caller, by which others are told of the trouble that it causes. */
    public static final Metadata.Key<String> CLIENT =
            Metadata.Key.of("starling-client", Metadata.ASCII_STRING_MARSHALLER);

    private CallHeaders() {}
}
