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
        if (!request.method().equals(HttpMethod.POST)) {
            return Optional.empty();
        } else if (path.equals(GRPC_PATH)) {
            return isAcceptable(request, connection)
                    ? spaceOfCall(request.headers()::get, connection)
                    : Optional.empty();
        }
        try {
            return path.equals(HTTP_PATH) && UrlParameters.flag(request, LIVE, true)
                    ? spaceOfCaller(request, connection)
                    : Optional.empty();
        } catch (BadInput invalid) {
            return Optional.empty();
        }
    }

    /** The space of any HTTP/1.1 request, if its caller may write there. */
    public Optional<String> spaceOfCaller(HttpRequest request, Channel connection) {
        try {
            return isAcceptable(request, connection)
                    ? allowed(UrlParameters.text(request, UrlParameters.SPACE), request.headers()::get, connection)
                    : Optional.empty();
        } catch (BadInput invalid) {
            return Optional.empty();
        }
    }

    /** Whether its caller may write in the other spaces too. */
    public boolean reachesAllSpaces(HttpRequest request, Channel connection) {
        return authority
                .callerOf(request.headers().get("authorization"), connection)
                .has(Role.OPERATOR);
    }

    /** The space to which a gRPC call of {@code Write} with these headers brings live writes, if any. */
    public Optional<String> spaceOfCall(Function<String, @Nullable String> headers, Channel connection) {
        boolean live = Objects.requireNonNullElse(headers.apply(WriteHeaders.LIVE.name()), "true")
                .equals("true");
        try {
            return live ? allowed("", headers, connection) : Optional.empty();
        } catch (BadInput invalid) {
            return Optional.empty();
        }
    }

    /** Whether a token that could write in this space still can. */
    public boolean mayStillWrite(@Nullable String authorization, String space, Channel connection) {
        Caller caller = authority.callerOf(authorization, connection);
        return caller.has(Role.WRITE) && caller.reaches(space);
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

    private boolean isAcceptable(HttpRequest request, Channel connection) {
        return request.decoderResult().isSuccess()
                && SiteGuard.refusal(connection, request.headers(), authority).isEmpty();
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
