package io.starling.server.api.guard;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.starling.model.BadInput;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Keeps pages of other sites away from a node that their visitor's browser can reach, unless its operator allows them. */
public final class SiteGuard {
    /** The names that nobody else's DNS can point here: addresses, and those that mean this machine. */
    private static final Pattern UNBINDABLE_HOST =
            Pattern.compile("(?i)(localhost\\.?|[0-9.]+|[a-z0-9.-]+\\.localhost\\.?|\\[[0-9a-f:.]+])(:[0-9]+)?");

    private static final Pattern ORIGIN =
            Pattern.compile("(?i)[a-z][a-z0-9+.-]*://([\\w.-]+|\\[[0-9a-f:.]+])(:[0-9]+)?");
    private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");

    private SiteGuard() {}

    /** Why a request for data must be refused, or empty. */
    public static Optional<String> refusal(Channel channel, HttpHeaders headers, Authority authority) {
        return refusal(
                headers,
                authority.isOpen()
                        && channel.localAddress() instanceof InetSocketAddress local
                        && local.getAddress().isLoopbackAddress(),
                allowedOrigin(channel, headers, authority) != null);
    }

    /** The same for any server. One that is open on loopback is protected only by being out of reach. */
    public static Optional<String> refusal(HttpHeaders headers, boolean openOnLoopback) {
        return refusal(headers, openOnLoopback, false);
    }

    /** The request's origin as it gave it, if that is one of those allowed. */
    public static @Nullable String allowedOrigin(Channel channel, HttpHeaders headers, Authority authority) {
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        return origin != null && authority.allowsOrigin(canonical(origin), channel) ? origin : null;
    }

    /** Returns it in the form for {@link Authority#allowsOrigin}, or throws {@link BadInput}. */
    public static String checkedOrigin(String origin) {
        if (!ORIGIN.matcher(origin).matches()) {
            throw BadInput.of(
                    "%s is no origin; write a scheme and a host, as in https://ops.example, with no path or wildcard",
                    BadInput.quote(origin));
        }
        return canonical(origin);
    }

    private static Optional<String> refusal(HttpHeaders headers, boolean openOnLoopback, boolean allowed) {
        String host = headers.get(HttpHeaderNames.HOST, "localhost");
        // A site that points its own name at 127.0.0.1 counts as the same origin, but still sends that name.
        if (openOnLoopback && !UNBINDABLE_HOST.matcher(host).matches()) {
            return Optional.of(
                    "on loopback and without tokens, this node answers to localhost or an IP address, not to "
                            + BadInput.quote(host));
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        return allowed || !isFromOtherSite(headers, origin, host)
                ? Optional.empty()
                : Optional.of("a page of another site may not call this node; its Origin is "
                        + (origin == null ? "not given" : BadInput.quote(origin)) + " and the Host is "
                        + BadInput.quote(host) + ", and a node allows others with --allow-origin");
    }

    /** Browsers say where a request comes from, and a page cannot change that. Other clients say nothing. */
    private static boolean isFromOtherSite(HttpHeaders headers, @Nullable String origin, String host) {
        String site = headers.get(FETCH_SITE, "none");
        if (!site.equals("none")) {
            // This comes first, since behind a proxy that rewrites the host only the browser knows.
            return !site.equals("same-origin");
        }
        return origin != null
                && !canonical(origin).equals(canonical("http://" + host))
                && !canonical(origin).equals(canonical("https://" + host));
    }

    /** In lower case, and without the port that its scheme implies. */
    private static String canonical(String origin) {
        String lower = origin.toLowerCase(Locale.ROOT);
        boolean implied = lower.startsWith("https:")
                ? lower.endsWith(":443")
                : lower.startsWith("http:") && lower.endsWith(":80");
        return implied ? lower.substring(0, lower.lastIndexOf(':')) : lower;
    }
}
