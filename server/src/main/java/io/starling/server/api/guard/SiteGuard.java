package io.starling.server.api.guard;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.starling.model.BadInput;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.regex.Pattern;

/** Keeps pages of other sites away from a node that their visitor's browser can reach. */
public final class SiteGuard {
    /** The names that nobody else's DNS can point here: addresses, and those that mean this machine. */
    private static final Pattern UNBINDABLE_HOST =
            Pattern.compile("(?i)(([a-z0-9.-]+\\.)?localhost\\.?|[0-9.]+|\\[[0-9a-f:.]+])(:[0-9]+)?");

    private SiteGuard() {}

    /** Why a request for data must be refused, or empty. */
    public static Optional<String> refusal(Channel channel, HttpHeaders headers, Authority authority) {
        return refusal(
                headers,
                authority.isOpen()
                        && channel.localAddress() instanceof InetSocketAddress local
                        && local.getAddress().isLoopbackAddress());
    }

    /** The same for any server. One that is open on loopback is protected only by being out of reach. */
    public static Optional<String> refusal(HttpHeaders headers, boolean openOnLoopback) {
        String host = headers.get(HttpHeaderNames.HOST, "localhost");
        // A site that points its own name at 127.0.0.1 counts as the same origin, but still sends that name.
        if (openOnLoopback && !UNBINDABLE_HOST.matcher(host).matches()) {
            return Optional.of(
                    "on loopback and without tokens, this node answers to localhost or an IP address, not to "
                            + BadInput.quote(host));
        }
        return isFromOtherSite(headers, host)
                ? Optional.of("a page of another site may not call this node")
                : Optional.empty();
    }

    /** Browsers say where a request comes from, and a page cannot change that. Other clients say nothing. */
    private static boolean isFromOtherSite(HttpHeaders headers, String host) {
        String site = headers.get("sec-fetch-site", "none");
        if (!site.equals("none")) {
            // This comes first, since behind a proxy that rewrites the host only the browser knows.
            return !site.equals("same-origin");
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        return origin != null
                && !origin.equalsIgnoreCase("http://" + host)
                && !origin.equalsIgnoreCase("https://" + host);
    }
}
