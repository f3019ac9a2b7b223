package io.starling.server.api.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Tickets;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.guard.Role;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.standby.Readiness;
import io.starling.server.api.watch.StreamOwners;
import io.starling.server.api.watch.WatchBody;
import io.starling.server.api.watch.WatchStream;
import io.starling.server.api.watch.WebSocket;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** The paths of the HTTP interface, each with its method, its parameters and the role that it needs. */
final class Routes {
    private static final String OBJECTS = "/v1/objects/";
    private static final String STREAMS = "/v1/watch/";
    private static final String FENCES = "/v1/fences/";
    private static final String SPACES = "/v1/spaces/";
    private static final String METRICS = "/metrics";
    private static final Set<String> QUICK = Set.of(
            WriteBody.PATH,
            SourceRoutes.WAITING,
            SourceRoutes.WAITING_WRITES,
            "/v1/query",
            WatchStream.PATH,
            "/readyz");

    final LiveWriters writers;

    private final Ports ports;
    private final RequestChecks checks;
    private final ReadCalls reads;
    private final OperatorCalls operator;

    private final Probes probes;
    private final Settling settling;
    private final Budget spool = new Budget(
            "unread replies on disk; send less at a time, or in chunks while you read the reply", Limits.SPOOLED_BYTES);

    Routes(Ports ports, Authority authority, StreamOwners owners, Supplier<String> metricsText) {
        this.ports = ports;
        checks = new RequestChecks(ports, authority);
        writers = new LiveWriters(ports, authority);
        reads = new ReadCalls(ports, owners);
        operator = new OperatorCalls(ports);

        probes = new Probes(ports, metricsText);
        settling = new Settling(ports);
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
            if (failure instanceof Refusal refusal && refusal.status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
                Optional<String> space = writers.spaceOf(exchange.request, exchange.channel);
                if (space.isPresent()) {
                    return turnAway(exchange, space.get(), refusal);
                }
            }
            return () -> {
                throw failure;
            };
        }
    }

    private Exchange.Use<Exchange> check(Exchange exchange) throws IOException {
        checks.nameCluster(exchange);
        exchange.response.beforeStart(headers -> StampHeaders.tellTime(headers, ports.writes()));
        RequestChecks.checkFraming(exchange);
        HttpRequest request = exchange.request;
        if (checks.allowsPage(exchange)) {
            return asked -> asked.response.end(new byte[0]);
        }
        String path = new QueryStringDecoder(request.uri()).rawPath();
        Route route = WebSocket.isAskedFor(request)
                ? new Route(GET, Role.READ, reads::watchOnWebSocket, WatchStream.REPORTS)
                : find(path, request.method());
        AdminPort.Duty duty = ports.admin().duty();
        if (!duty.gateways().isEmpty()
                || (!duty.leaving()
                        && Readiness.objection(ports.queries(), exchange.channel)
                                .isPresent())) {
            exchange.response.closeAfterwards(); // The next connection is passed on, or balanced anew.
        }
        RequestChecks.checkMethod(exchange, route);
        if (route.role() != null) {
            checks.checkSite(exchange);
            checks.checkCluster(exchange); // Before the role, so that another cluster's tokens are no final error.
            checks.checkSpace(exchange, checks.checkRole(exchange, route.role(), path.equals(METRICS)), route.role());
            checks.checkPlace(exchange, path.equals(METRICS));
            exchange.onAdmitted();
            if (path.startsWith("/v1/")) {
                UrlParameters.check(request, route.parameters());
            }
            if (route.role() == Role.WRITE && path.equals(WriteBody.PATH)) {
                expectWrites(exchange);
            } else if (!isQuick(request)) {
                exchange.leaveLoop();
            }
        }
        return route.handler();
    }

    private void expectWrites(Exchange exchange) {
        boolean live = WriteBody.isLive(exchange.request);
        exchange.expectWrites(live, arrivedNanos -> writers.open(exchange.scope().space, arrivedNanos));
        exchange.whenDropped(arrivedNanos -> {
            if (live && exchange.ports().writes().end().isEmpty()) {
                writers.open(exchange.scope().space, arrivedNanos).fail();
            }
        });
    }

    private Exchange.Task turnAway(Exchange exchange, String space, Refusal refusal) {
        long arrivedNanos = exchange.channel.earliestNanos();
        exchange.onAdmitted();
        exchange.whenDropped(unused -> writers.open(space, arrivedNanos).fail());
        Tickets.Ticket unread = writers.open(space, arrivedNanos);
        var body = new TurnedAwayWrites(exchange, refusal, unread);
        return () -> exchange.read(body);
    }

    private Route find(String path, HttpMethod method) throws IOException {
        boolean posted = method.equals(POST);
        if (path.startsWith(SPACES)) {
            return SpaceCalls.route(method, path.substring(SPACES.length()));
        }
        if (path.startsWith(MapCalls.ONE)) {
            return MapCalls.route(method, path.substring(MapCalls.ONE.length()));
        }
        if (path.startsWith(WatchListCalls.ONE)) {
            return WatchListCalls.end(path.substring(WatchListCalls.ONE.length()));
        }
        if (path.startsWith(FENCES)) {
            return new Route(GET, Role.READ, exchange -> FenceCalls.fence(exchange, path.substring(FENCES.length())));
        }
        if (path.startsWith(OBJECTS)) {
            return new Route(
                    GET,
                    Role.READ,
                    exchange -> reads.object(exchange, path.substring(OBJECTS.length())),
                    ReadCalls.ABSENT);
        }
        if (path.startsWith(STREAMS)) {
            return new Route(
                    POST,
                    Role.READ,
                    exchange -> reads.steer(exchange, path.substring(STREAMS.length())),
                    WatchBody.POST);
        }
        return switch (path) {
            case WriteBody.PATH -> new Route(POST, Role.WRITE, this::write, WriteBody.LIVE);
            case "/v1/query" -> new Route(POST, Role.READ, reads::query);
            case "/v1/queries" -> new Route(POST, Role.READ, reads::queryAll);
            case WatchStream.PATH ->
                new Route(POST, Role.READ, exchange -> reads.watch(exchange, () -> false), WatchStream.REPORTS);
            case SourceRoutes.VOUCH ->
                new Route(
                        POST,
                        Role.WRITE,
                        asked -> SourceRoutes.vouch(asked, asked.ports().writes()));
            case SourceRoutes.WAITING ->
                new Route(POST, Role.WRITE, SourceRoutes::waiting, SourceRoutes.SENDER, SourceRoutes.MS);
            case SourceRoutes.WAITING_WRITES ->
                new Route(POST, Role.WRITE, SourceRoutes::waitingWrites, SourceRoutes.MS, SourceRoutes.GIVEN_UP_MS);
            case SourceRoutes.RETIRE ->
                new Route(
                        POST,
                        Role.ADMIN,
                        asked -> SourceRoutes.retire(asked, asked.ports().writes()),
                        UrlParameters.SEEN);
            case "/v1/fences" ->
                posted
                        ? new Route(
                                POST,
                                Role.WRITE,
                                asked -> asked.readWrites(new FenceBody(asked, spool)),
                                UrlParameters.SEEN)
                        : new Route(GET, Role.READ, FenceCalls::list, FenceCalls.LON, FenceCalls.LAT);
            case "/v1/events" -> new Route(GET, Role.READ, FenceCalls::events, FenceCalls.CHANNEL, FenceCalls.AFTER);
            case "/v1/forwarders" ->
                posted
                        ? new Route(POST, Role.WRITE, FenceCalls::save)
                        : new Route(GET, Role.READ, FenceCalls::forwarders);
            case WatchListCalls.LIST -> WatchListCalls.list();
            case MapCalls.LIST -> new Route(GET, Role.READ, MapCalls::list);
            case "/v1/spaces" -> new Route(GET, Role.OPERATOR, SpaceCalls::list);
            case "/v1/init" -> new Route(POST, Role.OPERATOR, operator::init);
            case "/v1/status" -> new Route(GET, Role.STATUS, operator::status);
            case "/v1/drain" -> new Route(POST, Role.OPERATOR, operator::drain, UrlParameters.SEEN);
            case METRICS -> new Route(GET, Role.READ, probes::metrics);
            case "/readyz" -> new Route(GET, null, probes::ready);
            case "/settledz" -> new Route(GET, null, settling::answer, Settling.ONCE);
            default -> {
                Exchange.Use<Exchange> file = StaticFiles.find(path);
                if (file == null) {
                    throw new Refusal(
                            HttpResponseStatus.NOT_FOUND,
                            "there is nothing at " + BadInput.quote(path)
                                    + "; the paths are /v1/write, /v1/waiting, /v1/sources, /v1/query, /v1/queries,"
                                    + " /v1/watch, /v1/objects/ID, /v1/fences, /v1/events, /v1/forwarders, /v1/spaces,"
                                    + " /v1/maps, /v1/watches, /v1/init, /v1/status, /v1/drain, /readyz, /settledz and /metrics");
                }
                yield new Route(GET, null, file);
            }
        };
    }

    private void write(Exchange exchange) {
        exchange.readWrites(new WriteBody(exchange, exchange.ports().writes(), spool));
    }
}
