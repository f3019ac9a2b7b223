package io.starling.server.api.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.starling.api.CallHeaders;
import io.starling.cluster.port.Ports;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Caller;
import io.starling.server.api.guard.MeantCluster;
import io.starling.server.api.guard.Places;
import io.starling.server.api.guard.Role;
import io.starling.server.api.guard.Scope;
import io.starling.server.api.guard.SiteGuard;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.watch.WebSocket;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** What a request must pass before its body is taken. Each check throws its refusal. */
final class RequestChecks {
    private final Ports ports;
    private final Authority authority;

    RequestChecks(Ports ports, Authority authority) {
        this.ports = ports;
        this.authority = authority;
    }

    static void checkMethod(Exchange exchange, Route route) {
        HttpRequest request = exchange.request;
        if (!route.method().equals(request.method().equals(HEAD) ? GET : request.method())) {
            exchange.response
                    .headers()
                    .set(
                            HttpHeaderNames.ALLOW,
                            route.method().equals(GET)
                                    ? "GET, HEAD"
                                    : route.method().name());
            throw new Refusal(HttpResponseStatus.METHOD_NOT_ALLOWED, "use " + route.method() + " for this path");
        }
    }

    /** Lets the page of an allowed site read the response. Returns true if the browser has only asked for leave to call. */
    boolean allowsPage(Exchange exchange) {
        String origin = SiteGuard.allowedOrigin(exchange.channel, exchange.request.headers(), authority);
        HttpHeaders headers = exchange.response.headers();
        if (origin != null) {
            headers.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
                    .set(
                            HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS,
                            "starling-cluster, starling-time, starling-now, starling-credit")
                    .set(HttpHeaderNames.VARY, "origin");
        }
        if (!exchange.request.method().equals(HttpMethod.OPTIONS)
                || !exchange.request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD)) {
            return false;
        }
        checkSite(exchange);
        headers.set(
                        HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
                        "authorization, content-type, starling-cluster, starling-may-repeat, starling-request-id,"
                                + " starling-sent, starling-deadline, starling-held, starling-space, starling-client, starling-missing")
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, DELETE")
                .set(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "600");
        return true;
    }

    void checkSite(Exchange exchange) {
        SiteGuard.refusal(exchange.channel, exchange.request.headers(), authority)
                .ifPresent(reason -> {
                    throw new Refusal(HttpResponseStatus.FORBIDDEN, reason);
                });
    }

    static void checkFraming(Exchange exchange) {
        Throwable cause = exchange.request.decoderResult().cause();
        if (cause != null) {
            exchange.response.closeAfterwards();
            if (cause instanceof TooLongHttpLineException || cause instanceof TooLongHttpHeaderException) {
                throw new Refusal(
                        HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
                        "the request's first line or headers are over the limit of " + Limits.HEADER_BYTES + " bytes");
            }
            throw BadInput.of("this is not valid HTTP/1.1: %s", BadInput.quote(String.valueOf(cause.getMessage())));
        }
        String encoding = exchange.request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
        if (!encoding.equalsIgnoreCase("identity")) {
            throw new Refusal(
                    HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                    "the Content-Encoding " + BadInput.quote(encoding) + " is not supported; send the body plain");
        }
    }

    void checkCluster(Exchange exchange) {
        String meant = exchange.request.headers().get(MeantCluster.HEADER);
        MeantCluster.refusal(meant, ports.admin().cluster()).ifPresent(reason -> {
            throw Refusal.unavailable(reason);
        });
    }

    /** In every reply, so that a client can tell a node's refusal from that of some other server at its address. */
    void nameCluster(Exchange exchange) {
        long cluster = ports.admin().cluster();
        if (cluster != 0) {
            exchange.response.headers().set(MeantCluster.HEADER, MeantCluster.name(cluster));
        }
    }

    /** Returns the caller. One who may only monitor gets the metrics too. */
    Caller checkRole(Exchange exchange, Role needed, boolean isScrape) {
        HttpHeaders headers = exchange.request.headers();
        Caller caller = authority.callerOf(
                headers.contains(HttpHeaderNames.AUTHORIZATION)
                        ? headers.get(HttpHeaderNames.AUTHORIZATION)
                        : WebSocket.authorization(headers),
                exchange.channel);
        Set<Role> roles = caller.roles();
        if (!roles.contains(needed) && !(isScrape && roles.contains(Role.MONITOR))) {
            exchange.response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
            throw new Refusal(
                    roles.isEmpty() ? HttpResponseStatus.UNAUTHORIZED : HttpResponseStatus.FORBIDDEN,
                    Authority.denial(roles, needed));
        }
        return caller;
    }

    /** Gives the request its space. */
    void checkSpace(Exchange exchange, Caller caller, Role needed) {
        Set<String> named = new TreeSet<>(exchange.request.headers().getAll(CallHeaders.SPACE.name()));
        Optional.of(UrlParameters.text(exchange.request, UrlParameters.SPACE))
                .filter(name -> !name.isEmpty())
                .ifPresent(named::add);
        if (named.size() > 1) {
            throw new BadInput("the request names more than one space");
        }
        try {
            exchange.setScope(
                    Scope.of(ports, caller, needed, named.stream().findAny().orElse(null))
                            .calledBy(exchange.request.headers().get(CallHeaders.CLIENT.name())));
        } catch (Scope.Refused refused) {
            throw new Refusal(refused.http, refused.reason);
        }
    }

    /** The metrics matter most at the limit of connections, so one scrape needs no place. */
    void checkPlace(Exchange exchange, boolean isScrape) {
        Places.take(exchange.channel, () -> authority.holderOf(exchange.channel))
                .ifPresent(reason -> {
                    exchange.response.closeAfterwards();
                    if (!isScrape) {
                        throw Refusal.unavailable(reason);
                    }
                });
    }
}
