package io.starling.client;

import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** A call or a standing query that failed. Writes do not fail: they have outcomes. */
public final class StarlingException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Status.Code code;

    public StarlingException(Status.Code code, String message) {
        super(message);
        this.code = code;
    }

    public StarlingException(Status.Code code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    /**
     * {@code INVALID_ARGUMENT} for bad input, {@code RESOURCE_EXHAUSTED} if no gateway has room for a new standing query,
     * {@code UNAUTHENTICATED} or {@code PERMISSION_DENIED} for a token that does
     * not do, {@code FAILED_PRECONDITION} if the servers are of different clusters, and {@code UNAVAILABLE} or {@code DEADLINE_EXCEEDED} when no gateway answered in time.
     */
    public Status.Code code() {
        return code;
    }
}
