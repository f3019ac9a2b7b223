package io.starling.server.api.guard;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.starling.api.CallHeaders;
import io.starling.api.WriteHeaders;
import io.starling.api.v1.StarlingGrpc;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Tickets;
import io.starling.cluster.port.Writes;
import io.starling.model.BadInput;
import io.starling.model.SpaceRules;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the live writes that a node cannot hand to its gateway. It tells by a request's head alone which space lacks
 * them, so the node need not know that space. A caller who may not write there makes none stale.
 */
public final class LiveWriters {
    public static final String HTTP_PATH = "/v1/write";
    public static final String GRPC_PATH = "/" + StarlingGrpc.getWriteMethod().getFullMethodName();
    public static final String LIVE = "live";

    private final Ports ports;
    private final Authority authority;

    public LiveWriters(Ports ports, Authority authority) {
        this.ports = ports;
        this.authority = authority;
    }

    /** The space to which an HTTP/1.1 request brings live writes, if any. */
    public Optional<String> spaceOf(HttpRequest request, Channel connection) {
        String path = new QueryStringDecoder(request.uri()).rawPath();
        if (!(path.equals(HTTP_PATH) || path.equals(GRPC_PATH))
                || !request.method().equals(HttpMethod.POST)
                || request.decoderResult().isFailure()
                || SiteGuard.refusal(connection, request.headers(), authority).isPresent()) {
            return Optional.empty();
        }
        if (path.equals(GRPC_PATH)) {
            return spaceOfCall(request.headers()::get, connection);
        }
        try {
            return UrlParameters.flag(request, LIVE, true)
                    ? allowed(UrlParameters.text(request, UrlParameters.SPACE), request.headers()::get, connection)
                    : Optional.empty();
        } catch (BadInput invalid) {
            return Optional.empty();
        }
    }

    /** The same for a gRPC call of {@code Write} with these headers. */
    public Optional<String> spaceOfCall(Function<String, @Nullable String> headers, Channel connection) {
        boolean live = Objects.requireNonNullElse(headers.apply(WriteHeaders.LIVE.name()), "true")
                .equals("true");
        try {
            return live ? allowed("", headers, connection) : Optional.empty();
        } catch (BadInput invalid) {
            return Optional.empty();
        }
    }

    public Tickets.Ticket open(String space, long arrivedNanos) {
        return ports.writes().tickets().open(space, arrivedNanos);
    }

    /** The space is stale while it lacks these writes. */
    public void onLost(String space, long arrivedNanos, Writes writes) {
        if (writes.count() > 0) {
            open(space, arrivedNanos).fail(writes);
        }
    }

    /** The same for a ticket that was opened before its writes had been read. */
    public static void settle(Tickets.Ticket ticket, Writes lost) {
        if (lost.count() > 0) {
            ticket.fail(lost);
        } else {
            ticket.close();
        }
    }

    private Optional<String> allowed(String inUrl, Function<String, @Nullable String> headers, Channel connection) {
        Caller caller = authority.callerOf(headers.apply("authorization"), connection);
        String space = inUrl.isEmpty()
                ? Objects.requireNonNullElse(headers.apply(CallHeaders.SPACE.name()), caller.home())
                : inUrl;
        SpaceRules.checkName(space);
        long cluster = ports.admin().cluster();
        boolean mayBeMeant = cluster == 0
                || MeantCluster.refusal(headers.apply(MeantCluster.HEADER), cluster)
                        .isEmpty();
        return Optional.of(space).filter(name -> mayBeMeant && caller.has(Role.WRITE) && caller.reaches(name));
    }
}
