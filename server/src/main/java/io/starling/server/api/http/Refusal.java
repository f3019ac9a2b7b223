package io.starling.server.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** Ends a request with a status and an error for the user. */
final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient HttpResponseStatus status;
    final String reason;

    Refusal(HttpResponseStatus status, String reason) {
        super(reason, null, false, false);
        this.status = status;
        this.reason = reason;
    }

    static Refusal unavailable(String reason) {
        return new Refusal(HttpResponseStatus.SERVICE_UNAVAILABLE, reason);
    }
}
