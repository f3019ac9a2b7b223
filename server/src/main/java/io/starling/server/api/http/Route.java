package io.starling.server.api.http;

import io.netty.handler.codec.http.HttpMethod;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.guard.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one path takes, and what serves it.
 *
 * @param role null for a probe or a page, which anyone may ask for
 * @param parameters those that its URL may have, if it is under {@code /v1}
 */
record Route(HttpMethod method, @Nullable Role role, Exchange.Use<Exchange> handler, List<String> parameters) {
    Route(HttpMethod method, @Nullable Role role, Exchange.Use<Exchange> handler, String... parameters) {
        this(method, role, handler, List.of(parameters));
    }
}
