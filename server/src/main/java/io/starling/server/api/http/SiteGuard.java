package io.starling.server.api.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.model.BadInput;
import java.util.regex.Pattern;

/** Keeps pages of other sites away from a node that their visitor's browser can reach. */
final class SiteGuard {
    /** The names that nobody else's DNS can point here: addresses, and those that mean this machine. */
    private static final Pattern UNBINDABLE_HOST =
            Pattern.compile("(?i)(([a-z0-9.-]+\\.)?localhost\\.?|[0-9.]+|\\[[0-9a-f:.]+])(:[0-9]+)?");

    private SiteGuard() {}

    /** Browsers say where a request comes from, and a page cannot change that. Other clients say nothing. */
    static void checkOrigin(HttpHeaders headers) {
        String site = headers.get("sec-fetch-site", "none");
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        String host = headers.get(HttpHeaderNames.HOST, "");
        boolean foreign = origin != null
                && !origin.equalsIgnoreCase("http://" + host)
                && !origin.equalsIgnoreCase("https://" + host);
        // Behind a proxy that rewrites the host, only the browser knows that the page is this node's own.
        if (!site.equals("same-origin") && (foreign || !site.equals("none"))) {
            throw new Refusal(HttpResponseStatus.FORBIDDEN, "a page of another site may not call this node");
        }
    }

    /** A site that points its own name at 127.0.0.1 counts as the same origin, but still sends that name. */
    static void checkHost(HttpHeaders headers) {
        String host = headers.get(HttpHeaderNames.HOST);
        if (host != null && !UNBINDABLE_HOST.matcher(host).matches()) {
            throw new Refusal(
                    HttpResponseStatus.FORBIDDEN,
                    "on loopback and without tokens, this node answers to localhost or an IP address, not to "
                            + BadInput.quote(host));
        }
    }
}
