package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.InternalServer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.starling.api.CallHeaders;
import io.starling.api.v1.DeleteMapReply;
import io.starling.api.v1.DeleteMapRequest;
import io.starling.api.v1.DeleteSpaceReply;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.EndWatchReply;
import io.starling.api.v1.EndWatchRequest;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.InitRequest;
import io.starling.api.v1.ListWatchesRequest;
import io.starling.api.v1.RecoverRequest;
import io.starling.api.v1.RetireRequest;
import io.starling.api.v1.Space;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.UpgradeRequest;
import io.starling.cluster.port.Ports;
import io.starling.model.BadInput;
import io.starling.model.MapRules;
import io.starling.model.QueryRules;
import io.starling.model.SpaceRules;
import io.starling.model.WatchLists;
import io.starling.model.WriteRules;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Caller;
import io.starling.server.api.guard.Drains;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.guard.MeantCluster;
import io.starling.server.api.guard.Places;
import io.starling.server.api.guard.Retirements;
import io.starling.server.api.guard.Role;
import io.starling.server.api.guard.Scope;
import io.starling.server.api.guard.SiteGuard;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** The methods of {@code starling.v1.Starling}, each with the role that it needs. */
public final class GrpcService {
    static final Attributes.Key<Connection> CONNECTION = Attributes.Key.create("connection");

    static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private final Ports ports;
    private final Authority authority;
    private final LiveWriters writers;
    private final Budget memory;
    private final Workers workers;
    private final HealthStatusManager health = new HealthStatusManager();
    private final List<ServerServiceDefinition> services;

    /** Reflection finds the server in a call's context. */
    private volatile Context base = Context.ROOT;

    public GrpcService(Ports ports, Authority authority, Budget memory, Workers workers) {
        this.ports = ports;
        this.authority = authority;
        writers = new LiveWriters(ports, authority);
        this.memory = memory;
        this.workers = workers;
        // Health and reflection need no token, since they show no more than /readyz and the published files.
        services = List.of(
                definition(),
                OpenCalls.guard(LeaversHealth.around(health.getHealthService())),
                OpenCalls.guard(ProtoReflectionServiceV1.newInstance()));
        followReadiness();
    }

    /** What every call's transport must have. */
    public static Attributes attributesOf(Connection connection) {
        return Attributes.newBuilder().set(CONNECTION, connection).build();
    }

    /** Has the health service say what {@code /readyz} says now. */
    public void followReadiness() {
        ServingStatus status = ports.queries().unready().isEmpty() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
        health.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
        health.setStatus(StarlingGrpc.SERVICE_NAME, status);
    }

    /** Gives the handler for an HTTP/1.1 request that is a call of one of the methods. */
    public Optional<ChannelHandler> overHttp1(Channel channel, HttpRequest request) {
        if (!request.headers().get(HttpHeaderNames.CONTENT_TYPE, "").startsWith(Http1Call.TYPE)
                || SiteGuard.refusal(channel, request.headers(), authority).isPresent()) {
            return Optional.empty();
        }
        return services.stream()
                .flatMap(service -> service.getMethods().stream())
                .filter(method ->
                        request.uri().equals("/" + method.getMethodDescriptor().getFullMethodName()))
                .findAny()
                .map(method -> new Http1Call<>(method, new Arrivals(memory, new Metadata()), base).handler());
    }

    public Server build(ServerBuilder<?> builder) {
        builder.decompressorRegistry(Packed.REGISTRY);
        builder.addServices(services).addStreamTracerFactory(new ServerStreamTracer.Factory() {
            @Override
            public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
                return new Arrivals(memory, headers);
            }
        });
        Server server = builder.build();
        base = Context.ROOT.withValue(InternalServer.SERVER_CONTEXT_KEY, server);
        return server;
    }

    private ServerServiceDefinition definition() {
        List<ServerMethodDefinition<?, ?>> methods = List.of(
                method(
                        StarlingGrpc.getWriteMethod(),
                        // Writes stay on the event loop, which answers for their time.
                        new Guarded<>(StarlingGrpc.getWriteMethod(), WriteCall::read, false),
                        Role.WRITE,
                        start -> new WriteCall(
                                start,
                                start.ports().writes(),
                                start.scope().caller.roles(),
                                writers)),
                method(
                        StarlingGrpc.getQueryMethod(),
                        Role.READ,
                        start -> QueryCall.ofOne(start, start.ports().queries())),
                method(
                        StarlingGrpc.getQueryAllMethod(),
                        Role.READ,
                        start -> QueryCall.ofAll(start, start.ports().queries())),
                method(
                        StarlingGrpc.getAskMethod(),
                        Role.READ,
                        start -> new AskCall(start, start.ports().queries())),
                method(
                        StarlingGrpc.getWatchMethod(),
                        Role.READ,
                        start -> new WatchCall(start).open(start.ports().queries())),
                unary(StarlingGrpc.getListWatchesMethod(), Role.ADMIN, GrpcService::listWatches),
                unary(StarlingGrpc.getEndWatchMethod(), Role.ADMIN, GrpcService::endWatch),
                method(StarlingGrpc.getExportMethod(), Role.ADMIN, ExportCall::new),
                method(
                        StarlingGrpc.getVouchMethod(),
                        Role.WRITE,
                        start -> new VouchCall(start, start.ports().writes())),
                fenceMethod(StarlingGrpc.getChangeFencesMethod(), Role.WRITE, FenceCall::change),
                fenceMethod(StarlingGrpc.getListFencesMethod(), Role.READ, FenceCall::list),
                fenceMethod(StarlingGrpc.getFencesAtMethod(), Role.READ, FenceCall::listAt),
                fenceMethod(StarlingGrpc.getMembersMethod(), Role.READ, FenceCall::members),
                fenceMethod(StarlingGrpc.getEventsMethod(), Role.READ, FenceCall::events),
                unary(
                        StarlingGrpc.getSaveForwarderMethod(),
                        Role.WRITE,
                        (request, call) -> call.scope
                                .ports
                                .fences()
                                .save(
                                        request,
                                        result -> answer(call, call.copies().allowFor(result)))),
                unary(
                        StarlingGrpc.getListForwardersMethod(),
                        Role.READ,
                        (request, call) ->
                                call.scope.ports.fences().forwarders(call.reply(list -> answer(call, list)))),
                unary(StarlingGrpc.getRetireSourceMethod(), Role.ADMIN, this::retireSource),
                unary(StarlingGrpc.getGetMethod(), Role.READ, this::get),
                unary(StarlingGrpc.getRecoverMethod(), Role.OPERATOR, this::recover),
                unary(StarlingGrpc.getPutSpaceMethod(), Role.OPERATOR, this::putSpace),
                unary(
                        StarlingGrpc.getListSpacesMethod(),
                        Role.OPERATOR,
                        (request, call) -> ports.spaces().list(call.reply(list -> call.answerWith(() -> list)))),
                unary(StarlingGrpc.getDeleteSpaceMethod(), Role.OPERATOR, this::deleteSpace),
                method(StarlingGrpc.getPutMapMethod(), Role.ADMIN, PutMapCall::new),
                unary(
                        StarlingGrpc.getListMapsMethod(),
                        Role.READ,
                        (request, call) -> call.scope.ports.maps().list(call.reply(list -> answer(call, list)))),
                unary(StarlingGrpc.getDeleteMapMethod(), Role.ADMIN, GrpcService::deleteMap),
                unary(StarlingGrpc.getInitMethod(), Role.OPERATOR, this::init),
                unary(StarlingGrpc.getUpgradeMethod(), Role.OPERATOR, this::upgrade),
                unary(StarlingGrpc.getStatusMethod(), Role.STATUS, this::status),
                unary(StarlingGrpc.getDrainMethod(), Role.OPERATOR, this::drain));
        // Reflection finds the .proto files through the schema.
        var described = ServiceDescriptor.newBuilder(StarlingGrpc.SERVICE_NAME)
                .setSchemaDescriptor(StarlingGrpc.getServiceDescriptor().getSchemaDescriptor());
        methods.forEach(method -> described.addMethod(method.getMethodDescriptor()));
        var service = ServerServiceDefinition.builder(described.build());
        methods.forEach(service::addMethod);
        return service.build();
    }

    private void get(GetRequest request, Call<?> call) {
        WriteRules.checkId(request.getId());
        call.scope
                .ports
                .writes()
                .get(
                        request.getId(),
                        call.reply(reply -> answer(
                                call,
                                request.getAbsent()
                                        ? reply
                                        : reply.toBuilder().clearExpired().build())));
    }

    private void retireSource(RetireRequest request, Call<?> call) {
        Retirements.retire(call.scope.ports.writes(), request, call.reply(reply -> answer(call, reply)));
    }

    private void putSpace(Space space, Call<?> call) {
        SpaceRules.check(space);
        long seen = ports.spaces().seen(space.getSeen(), call.stamp());
        ports.spaces()
                .put(
                        space.toBuilder().setSeen(seen).build(),
                        call.reply(made -> answer(call, made)),
                        error -> call.fail(Status.INVALID_ARGUMENT, error));
    }

    private void deleteSpace(DeleteSpaceRequest request, Call<?> call) {
        SpaceRules.check(request);
        long seen = ports.spaces().seen(request.getSeen(), call.stamp());
        ports.spaces().delete(request.toBuilder().setSeen(seen).build(), call.reply(existed -> {
            if (existed) {
                answer(call, DeleteSpaceReply.getDefaultInstance());
            } else {
                call.fail(Status.NOT_FOUND, SpaceRules.unknown(request.getName()));
            }
        }));
    }

    private static void deleteMap(DeleteMapRequest request, Call<?> call) {
        MapRules.checkName(request.getName());
        long seen = call.scope.ports.seenOfMaps(request.getSeen(), call.stamp());
        call.scope.ports.maps().delete(request.getName(), seen, call.reply(existed -> {
            if (existed) {
                answer(call, DeleteMapReply.getDefaultInstance());
            } else {
                call.fail(Status.NOT_FOUND, MapRules.unknown(request.getName()));
            }
        }));
    }

    private static void listWatches(ListWatchesRequest request, Call<?> call) {
        int limit = WatchLists.limit(Integer.toUnsignedLong(request.getLimit()));
        call.scope.ports.queries().listWatches(limit, call.reply(list -> call.answerWith(() -> list)));
    }

    private static void endWatch(EndWatchRequest request, Call<?> call) {
        WatchLists.checkId(request.getId());
        call.scope.ports.queries().endWatch(request.getId(), call.reply(existed -> {
            if (existed) {
                answer(call, EndWatchReply.getDefaultInstance());
            } else {
                call.fail(Status.NOT_FOUND, WatchLists.unknown(request.getId()));
            }
        }));
    }

    private void init(InitRequest request, Call<?> call) {
        ports.admin().init(request, call.reply(reply -> answer(call, reply)));
    }

    /** The headers go at once, so that a client learns the node's cluster even while that has no leader. */
    private void nameCluster(Consumer<Metadata> sender) {
        long cluster = ports.admin().cluster();
        if (cluster != 0) {
            var named = new Metadata();
            named.put(CallHeaders.CLUSTER, MeantCluster.name(cluster));
            sender.accept(named);
        }
    }

    private void status(StatusRequest unused, Call<?> call) {
        nameCluster(call::sendHeaders);
        ports.admin().status(call.reply(status -> call.answerWith(() -> call.scope.shown(status))));
    }

    private void recover(RecoverRequest request, Call<?> call) {
        call.connection().spare();
        ports.admin().recover(request, call.reply(reply -> answer(call, reply)));
    }

    private void upgrade(UpgradeRequest request, Call<?> call) {
        ports.admin().upgrade(request.getLevel(), call.reply(status -> answer(call, call.scope.shown(status))));
    }

    private void drain(DrainRequest request, Call<?> call) {
        Drains.check(request);
        ports.admin().drain(request, call.reply(status -> {
            Drains.checkKnown(request, status);
            answer(call, call.scope.shown(status));
        }));
    }

    private static void answer(Call<?> call, MessageLite message) {
        call.send(message);
        call.finish();
    }

    private <T> ServerMethodDefinition<Guarded.Incoming<T>, ByteString> unary(
            MethodDescriptor<T, ?> method, Role role, BiConsumer<T, Call<?>> answerer) {
        return method(method, role, start -> new SingleCall<>(start) {
            @Override
            void answer(T request) {
                answerer.accept(request, this);
            }
        });
    }

    private <T> ServerMethodDefinition<Guarded.Incoming<T>, ByteString> method(
            MethodDescriptor<T, ?> method, Role role, Function<Call.Start, Call<T>> maker) {
        return method(method, new Guarded<>(method, stream -> known(method.parseRequest(stream)), true), role, maker);
    }

    private <T> ServerMethodDefinition<Guarded.Incoming<T>, ByteString> method(
            MethodDescriptor<?, ?> method, Guarded<T> parser, Role role, Function<Call.Start, Call<T>> maker) {
        // The type does not show on the wire. gRPC keeps a single request back until the client's side closes, where
        // nothing would count its bytes, so every method is served as a stream.
        MethodDescriptor<Guarded.Incoming<T>, ByteString> encoded = method.toBuilder(parser, new Encoded())
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .build();
        return ServerMethodDefinition.create(encoded, (call, headers) -> {
            Caller caller = authority.callerOf(headers.get(AUTHORIZATION), connectionOf(call));
            Set<Role> roles = caller.roles();
            if (!roles.contains(role)) {
                Status status = roles.isEmpty() ? Status.UNAUTHENTICATED : Status.PERMISSION_DENIED;
                return refuse(call, status.withDescription(Authority.denial(roles, role)));
            }
            Optional<String> stranger = MeantCluster.refusal(
                    headers.get(CallHeaders.CLUSTER), ports.admin().cluster());
            if (stranger.isPresent()) {
                return turnAway(call, headers, stranger.get(), () -> {});
            }
            Connection connection = connectionOf(call);
            Optional<String> full = Places.take(connection, () -> authority.holderOf(connection));
            if (full.isPresent()) {
                return turnAway(
                        call,
                        headers,
                        full.get(),
                        () -> connection.post(() -> {
                            var unused = connection.close();
                        }));
            }
            connection.onAdmitted();
            Call<T> started;
            try {
                Scope scope = Scope.of(ports, caller, role, headers.get(CallHeaders.SPACE))
                        .calledBy(headers.get(CallHeaders.CLIENT));
                scope.checkMade(headers.get(CallHeaders.SPACE_MADE));
                started = maker.apply(new Call.Start(call, headers, scope, memory, workers));
            } catch (Scope.Refused refused) {
                if (role == Role.STATUS) {
                    nameCluster(call::sendHeaders);
                }
                return refused.grpc == Status.Code.UNAVAILABLE
                        ? turnAway(call, headers, refused.reason, () -> {})
                        : refuse(call, refused.grpc.toStatus().withDescription(refused.reason));
            } catch (BadInput bad) {
                return refuse(call, Status.INVALID_ARGUMENT.withDescription(bad.getMessage()));
            }
            Arrivals.OF_CALL.get().whenFull(reason -> started.fail(Status.RESOURCE_EXHAUSTED, reason));
            started.requestNext();
            return started;
        });
    }

    private <T> ServerMethodDefinition<Guarded.Incoming<T>, ByteString> fenceMethod(
            MethodDescriptor<T, ?> method, Role role, BiConsumer<FenceCall<T>, T> answerer) {
        return method(
                method, role, start -> new FenceCall<>(start, start.ports().fences(), answerer));
    }

    private static <T> T known(T request) {
        QueryRules.checkKnown("the request", (Message) request);
        return request;
    }

    static Connection connectionOf(ServerCall<?, ?> call) {
        return Objects.requireNonNull(call.getAttributes().get(CONNECTION));
    }

    /** Refuses a call that another node may serve. */
    private <T> ServerCall.Listener<Guarded.Incoming<T>> turnAway(
            ServerCall<?, ?> call, Metadata headers, String reason, Runnable afterwards) {
        Runnable refusal = () -> {
            call.close(Status.UNAVAILABLE.withDescription(reason), new Metadata());
            afterwards.run();
        };
        Optional<String> space =
                LiveWriters.GRPC_PATH.endsWith(call.getMethodDescriptor().getFullMethodName())
                        ? writers.spaceOfCall(
                                name -> headers.get(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER)),
                                connectionOf(call))
                        : Optional.empty();
        if (space.isPresent()) {
            connectionOf(call).onAdmitted();
            return new TurnedAwayCall<>(call, writers, space.get(), refusal);
        }
        refusal.run();
        return new ServerCall.Listener<>() {};
    }

    private static <T> ServerCall.Listener<T> refuse(ServerCall<?, ?> call, Status status) {
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
