package io.starling.server.api.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.Query;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Ports;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.QueryRules;
import io.starling.model.WriteRules;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.exchange.WholeBody;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Drains;
import io.starling.server.api.guard.MeantCluster;
import io.starling.server.api.guard.Places;
import io.starling.server.api.guard.Repeats;
import io.starling.server.api.guard.Role;
import io.starling.server.api.guard.SiteGuard;
import io.starling.server.api.json.DrainReader;
import io.starling.server.api.json.QueryReader;
import io.starling.server.api.standby.StampedBytes;
import io.starling.server.api.standby.Standby;
import io.starling.server.api.watch.StreamOwners;
import io.starling.server.api.watch.Streams;
import io.starling.server.api.watch.WatchBody;
import io.starling.server.api.watch.WatchStream;
import io.starling.server.api.watch.WebSocket;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The paths of the HTTP interface, each with its method and the role that it needs. */
final class Routes {
    private static final String OBJECTS = "/v1/objects/";
    private static final String STREAMS = "/v1/watch/";
    private static final String METRICS = "/metrics";
    private static final Set<String> QUICK = Set.of(WriteBody.PATH, "/v1/query", WatchStream.PATH, "/readyz");

    private record Route(HttpMethod method, @Nullable Role role, Exchange.Use<Exchange> handler) {}

    private final Ports ports;
    private final Authority authority;
    private final Supplier<String> metricsText;
    private final StreamOwners owners;
    private final Settling settling;
    private final Streams streams = new Streams();
    private final Budget spool = new Budget(
            "unread replies on disk; send less at a time, or in chunks while you read the reply", Limits.SPOOLED_BYTES);

    Routes(Ports ports, Authority authority, StreamOwners owners, Supplier<String> metricsText) {
        this.owners = owners;
        settling = new Settling(ports);
        this.ports = ports;
        this.authority = authority;
        this.metricsText = metricsText;
    }

    /** Whether it is on the critical path. Those requests see to it themselves that they hold no event loop up. */
    static boolean isQuick(HttpRequest request) {
        String path = new QueryStringDecoder(request.uri()).rawPath();
        return QUICK.contains(path) || path.startsWith(OBJECTS) || path.startsWith(STREAMS);
    }

    static boolean opensStream(HttpRequest request) {
        return new QueryStringDecoder(request.uri()).rawPath().equals(WatchStream.PATH);
    }

    /**
     * Checks a request on the event loop, before any of its body is taken. Returns what serves or refuses it. Only one that
     * has shown its role gets a worker, or counts as a writer.
     */
    Exchange.Task admit(Exchange exchange) {
        try {
            Exchange.Use<Exchange> handler = check(exchange);
            return () -> handler.accept(exchange);
        } catch (IOException | RuntimeException failure) {
            return () -> {
                throw failure;
            };
        }
    }

    private Exchange.Use<Exchange> check(Exchange exchange) throws IOException {
        nameCluster(exchange);
        checkFraming(exchange);
        HttpRequest request = exchange.request;
        if (allowsPage(exchange)) {
            return asked -> asked.response.end(new byte[0]);
        }
        String path = new QueryStringDecoder(request.uri()).rawPath();
        Route route = WebSocket.isAskedFor(request) ? new Route(GET, Role.READ, this::watchOnWebSocket) : find(path);
        AdminPort.Duty duty = ports.admin().duty();
        if (!duty.gateways().isEmpty()
                || (!duty.leaving()
                        && Standby.unready(ports.queries(), exchange.channel).isPresent())) {
            exchange.response.closeAfterwards(); // The next connection is passed on, or balanced anew.
        }
        if (!route.method().equals(request.method().equals(HEAD) ? GET : request.method())) {
            exchange.response
                    .headers()
                    .set(HttpHeaderNames.ALLOW, route.method().equals(GET) ? "GET, HEAD" : "POST");
            throw new Refusal(HttpResponseStatus.METHOD_NOT_ALLOWED, "use " + route.method() + " for this path");
        }
        if (route.role() != null) {
            checkSite(exchange);
            checkCluster(exchange); // Before the role, so that another cluster's tokens are no final error.
            checkRole(exchange, route.role());
            checkPlace(exchange, path);
            exchange.onAdmitted();
            if (route.role() == Role.WRITE) {
                exchange.expectWrites(WriteBody.isLive(request));
            } else if (!isQuick(request)) {
                exchange.leaveLoop();
            }
        }
        return route.handler();
    }

    /** Lets the page of an allowed site read the response. Returns true if the browser has only asked for leave to call. */
    private boolean allowsPage(Exchange exchange) {
        String origin = SiteGuard.allowedOrigin(exchange.channel, exchange.request.headers(), authority);
        HttpHeaders headers = exchange.response.headers();
        if (origin != null) {
            headers.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
                    .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "starling-cluster")
                    .set(HttpHeaderNames.VARY, "origin");
        }
        if (!exchange.request.method().equals(HttpMethod.OPTIONS)
                || !exchange.request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD)) {
            return false;
        }
        checkSite(exchange);
        headers.set(
                        HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
                        "authorization, content-type, starling-cluster, starling-may-repeat, starling-request-id")
                .set(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "600");
        return true;
    }

    private void checkSite(Exchange exchange) {
        SiteGuard.refusal(exchange.channel, exchange.request.headers(), authority)
                .ifPresent(reason -> {
                    throw new Refusal(HttpResponseStatus.FORBIDDEN, reason);
                });
    }

    private Route find(String path) throws IOException {
        if (path.startsWith(OBJECTS)) {
            return new Route(GET, Role.READ, exchange -> object(exchange, path.substring(OBJECTS.length())));
        }
        if (path.startsWith(STREAMS)) {
            return new Route(POST, Role.READ, exchange -> steer(exchange, path.substring(STREAMS.length())));
        }
        return switch (path) {
            case WriteBody.PATH -> new Route(POST, Role.WRITE, this::write);
            case "/v1/query" -> new Route(POST, Role.READ, this::query);
            case WatchStream.PATH -> new Route(POST, Role.READ, exchange -> watch(exchange, () -> false));
            case "/v1/status" -> new Route(GET, Role.STATUS, this::status);
            case "/v1/drain" -> new Route(POST, Role.ADMIN, this::drain);
            case METRICS -> new Route(GET, Role.READ, this::metrics);
            case "/readyz" -> new Route(GET, null, this::ready);
            case "/settledz" -> new Route(GET, null, settling::answer);
            default -> {
                Exchange.Use<Exchange> file = StaticFiles.find(path);
                if (file == null) {
                    throw new Refusal(
                            HttpResponseStatus.NOT_FOUND,
                            "there is nothing at " + BadInput.quote(path) + "; the paths are /v1/write, /v1/query,"
                                    + " /v1/watch, /v1/objects/ID, /v1/status, /v1/drain, /readyz, /settledz and /metrics");
                }
                yield new Route(GET, null, file);
            }
        };
    }

    private static void checkFraming(Exchange exchange) {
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

    private void checkCluster(Exchange exchange) {
        String meant = exchange.request.headers().get(MeantCluster.HEADER);
        MeantCluster.refusal(meant, ports.admin().cluster()).ifPresent(reason -> {
            throw Refusal.unavailable(reason);
        });
    }

    /** In every reply, so that a client can tell a node's refusal from that of some other server at its address. */
    private void nameCluster(Exchange exchange) {
        long cluster = ports.admin().cluster();
        if (cluster != 0) {
            exchange.response.headers().set(MeantCluster.HEADER, MeantCluster.name(cluster));
        }
    }

    private void checkRole(Exchange exchange, Role needed) {
        HttpHeaders headers = exchange.request.headers();
        Set<Role> roles = authority.rolesOf(
                headers.contains(HttpHeaderNames.AUTHORIZATION)
                        ? headers.get(HttpHeaderNames.AUTHORIZATION)
                        : WebSocket.authorization(headers),
                exchange.channel);
        if (!roles.contains(needed)) {
            exchange.response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
            throw new Refusal(
                    roles.isEmpty() ? HttpResponseStatus.UNAUTHORIZED : HttpResponseStatus.FORBIDDEN,
                    Authority.denial(roles, needed));
        }
    }

    /** The metrics matter most at the limit of connections, so one scrape needs no place. */
    private void checkPlace(Exchange exchange, String path) {
        Places.take(exchange.channel, () -> authority.holderOf(exchange.channel))
                .ifPresent(reason -> {
                    exchange.response.closeAfterwards();
                    if (!path.equals(METRICS)) {
                        throw Refusal.unavailable(reason);
                    }
                });
    }

    private void write(Exchange exchange) {
        exchange.read(new WriteBody(exchange, ports.writes(), spool));
    }

    private void query(Exchange exchange) {
        exchange.read(new WholeBody(exchange, json -> {
            Query query = QueryReader.parse(json);
            if (!QueryRules.isSmall(query) && !query.getCount()) {
                exchange.leaveLoop();
            }
            ports.queries().query(query, exchange.reply(parts -> {
                if (!exchange.memory.addAnswer(parts.heldBytes())) {
                    throw Refusal.unavailable(exchange.memory.refusal());
                }
                exchange.answer(output -> output.results().answer(query, parts));
            }));
        }));
    }

    private void watchOnWebSocket(Exchange exchange) {
        WebSocket.check(exchange.request.headers());
        watch(exchange, () -> ports.admin().duty().leaving() || StampedBytes.isFromLeavingNode(exchange.channel));
    }

    private void watch(Exchange exchange, BooleanSupplier leaving) {
        checkReady(exchange);
        WatchStream stream = new WatchStream(owners.newId(), exchange, ports.queries(), streams, leaving);
        exchange.whenOver(stream::close);
        exchange.read(WatchBody.opening(exchange, stream));
        streams.add(stream);
    }

    private void steer(Exchange exchange, String id) {
        WatchStream stream = streams.find(id);
        if (stream == null) {
            owners.forward(exchange, id);
        } else {
            exchange.read(WatchBody.later(exchange, stream));
        }
    }

    private void object(Exchange exchange, String encodedId) {
        String id = decode(encodedId);
        WriteRules.checkId(id);
        ports.writes().get(id, exchange.reply(reply -> {
            if (!reply.hasObject()) {
                throw new Refusal(HttpResponseStatus.NOT_FOUND, "there is no object " + BadInput.quote(id));
            }
            exchange.answer(output -> output.results().object(reply));
        }));
    }

    /** Netty gives each byte of a path as one char. A plus is a plus, and bad UTF-8 must not become another id. */
    private static String decode(String encodedId) {
        ByteString id;
        try {
            String bytes = URLDecoder.decode(encodedId.replace("+", "%2B"), StandardCharsets.ISO_8859_1);
            id = ByteString.copyFrom(bytes, StandardCharsets.ISO_8859_1);
        } catch (IllegalArgumentException broken) {
            throw new BadInput("the id in the path has a broken escape; write a percent sign as %25");
        }
        if (!id.isValidUtf8()) {
            throw new BadInput("the id in the path is not valid UTF-8");
        }
        return id.toStringUtf8();
    }

    private void status(Exchange exchange) {
        ports.admin()
                .status(exchange.reply(
                        status -> exchange.answer(output -> output.results().status(status))));
    }

    private void drain(Exchange exchange) {
        exchange.read(new WholeBody(exchange, json -> {
            DrainRequest request = DrainReader.parse(json).toBuilder()
                    .setRequestId(Repeats.idOf(exchange.request))
                    .build();
            Drains.check(request);
            ports.admin().drain(request, exchange.reply(status -> {
                Drains.checkKnown(request, status);
                exchange.answer(output -> output.results().status(status));
            }));
        }));
    }

    private void metrics(Exchange exchange) {
        exchange.response
                .type("text/plain; version=0.0.4; charset=utf-8")
                .end(metricsText.get().getBytes(StandardCharsets.UTF_8));
    }

    private void ready(Exchange exchange) {
        checkReady(exchange);
        if (StampedBytes.isFromNodeThatWantsNoNewCallers(exchange.channel)) {
            throw Refusal.unavailable("The node's link to the gateways is too slow for new callers. Try another node.");
        }
        exchange.response.end("{\"ready\":true}\n".getBytes(StandardCharsets.UTF_8));
    }

    private void checkReady(Exchange exchange) {
        Standby.unready(ports.queries(), exchange.channel).ifPresent(reason -> {
            throw Refusal.unavailable(reason);
        });
    }
}
