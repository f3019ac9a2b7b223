package io.starling.server.api.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Response;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The files of the map page, from the folder {@code web/} on the class path. They hold no data, so need no token. */
final class StaticFiles {
    /** No part starts with a dot, so no path leads out of the folder. */
    private static final Pattern FILE = Pattern.compile("(?:/[\\w-][\\w.-]{0,99}){1,8}\\.(\\w+)");

    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "json", Response.JSON.toString(),
            "svg", "image/svg+xml",
            "png", "image/png",
            "ico", "image/x-icon",
            "woff2", "font/woff2");

    private static final String POLICY = "default-src 'self'; img-src 'self' data: blob:; object-src 'none';"
            + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    /** To unpack the map library takes an event loop several milliseconds, and anybody may ask for it. */
    private static final Cache<String, byte[]> READ =
            CacheBuilder.newBuilder().softValues().build();

    private StaticFiles() {}

    /** The map library comes from its webjar, whose version is in the path that the page asks for. */
    private static String resourceOf(String path) {
        return (path.startsWith("/webjars/") ? "/META-INF/resources" : "/web") + path;
    }

    /** Returns what sends the file, or null if there is none. */
    static Exchange.@Nullable Use<Exchange> find(String path) throws IOException {
        Matcher file = FILE.matcher(path.equals("/") ? "/index.html" : path);
        String type = file.matches() ? TYPES.get(file.group(1)) : null;
        if (type == null) {
            return null;
        }
        byte[] content = contentOf(file.group());
        if (content == null) {
            return null;
        }
        return exchange -> {
            exchange.response
                    .headers()
                    .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY)
                    .set("referrer-policy", "same-origin")
                    .set("cross-origin-opener-policy", "same-origin");
            exchange.response.type(type).end(content);
        };
    }

    private static byte @Nullable [] contentOf(String path) throws IOException {
        byte[] content = READ.getIfPresent(path);
        if (content == null) {
            try (InputStream in = StaticFiles.class.getResourceAsStream(resourceOf(path))) {
                if (in != null) {
                    content = in.readAllBytes();
                    READ.put(path, content);
                }
            }
        }
        return content;
    }
}
