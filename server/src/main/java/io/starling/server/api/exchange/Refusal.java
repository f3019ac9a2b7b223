package io.starling.server.api.exchange;

import io.netty.handler.codec.http.HttpResponseStatus;

/** Ends a request with a status and an error for the user. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final transient HttpResponseStatus status;
    public final String reason;

    public Refusal(HttpResponseStatus status, String reason) {
        super(reason, null, false, false);
        this.status = status;
        this.reason = reason;
    }

    public static Refusal unavailable(String reason) {
        return new Refusal(HttpResponseStatus.SERVICE_UNAVAILABLE, reason);
    }
}
