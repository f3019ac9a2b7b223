package io.starling.server.api.guard;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import io.starling.api.WriteHeaders;
import io.starling.cluster.port.Copies;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a proxy that repeats requests says of them. This node knows only of its own attempt, and one at another node
 * may have applied.
 */
public final class Repeats {
    /** The header that is the same in all copies of one request, and differs for any other. */
    public static final String REQUEST_ID = "starling-request-id";

    private static final List<String> SIGNS_OF_A_PROXY =
            List.of("via", "forwarded", "x-forwarded-for", "x-forwarded-proto", "x-real-ip");

    private Repeats() {}

    /** Empty if it has none. */
    public static String idOf(HttpRequest request) {
        return request.headers().get(REQUEST_ID, "");
    }

    /**
     * Takes a request's headers by name. A proxy need not show itself, so only the caller's word rules one out.
     *
     * @param local where this node accepted the request's connection
     */
    public static Copies possible(Function<String, @Nullable String> headers, @Nullable InetSocketAddress local) {
        String said = headers.apply(WriteHeaders.MAY_REPEAT.name());
        if (said != null) {
            return said.equalsIgnoreCase("false") ? Copies.NONE : Copies.ALL;
        }
        if (SIGNS_OF_A_PROXY.stream().anyMatch(name -> headers.apply(name) != null)) {
            return Copies.ALL;
        }
        return isSame(headers.apply(WriteHeaders.DIALED.name()), local) ? Copies.NONE : Copies.ALL;
    }

    private static boolean isSame(@Nullable String dialed, @Nullable InetSocketAddress local) {
        return dialed != null
                && local != null
                && dialed.endsWith(":" + local.getPort())
                && local.getAddress()
                        .equals(NetUtil.createInetAddressFromIpAddressString(
                                dialed.substring(0, dialed.lastIndexOf(':'))));
    }
}
