package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.cluster.port.Ports;
import io.starling.model.BadInput;
import io.starling.model.WriteRules;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Drains;
import io.starling.server.api.guard.Role;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The methods of {@code starling.v1.Starling}, each with the role that it needs. */
public final class GrpcService {
    /** Every call's transport must have it. */
    public static final Attributes.Key<Connection> CONNECTION = Attributes.Key.create("connection");

    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private final Ports ports;
    private final Authority authority;
    private final Budget memory;
    private final Workers workers;

    public GrpcService(Ports ports, Authority authority, Budget memory, Workers workers) {
        this.ports = ports;
        this.authority = authority;
        this.memory = memory;
        this.workers = workers;
    }

    public void addTo(ServerBuilder<?> server) {
        server.addService(definition()).addStreamTracerFactory(new ServerStreamTracer.Factory() {
            @Override
            public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
                return new Arrivals(memory);
            }
        });
    }

    private ServerServiceDefinition definition() {
        return ServerServiceDefinition.builder(StarlingGrpc.SERVICE_NAME)
                .addMethod(method(
                        StarlingGrpc.getWriteMethod(),
                        // Writes stay on the event loop, which answers for their time.
                        new Guarded<>(StarlingGrpc.getWriteMethod(), WriteCall::read, false),
                        Role.WRITE,
                        start -> new WriteCall(start, ports.writes(), rolesOf(start.headers()))))
                .addMethod(method(
                        StarlingGrpc.getQueryMethod(), Role.READ, start -> new QueryCall(start, ports.queries())))
                .addMethod(method(StarlingGrpc.getAskMethod(), Role.READ, start -> new AskCall(start, ports.queries())))
                .addMethod(method(
                        StarlingGrpc.getWatchMethod(), Role.READ, start -> new WatchCall(start).open(ports.queries())))
                .addMethod(method(
                        StarlingGrpc.getExportMethod(), Role.ADMIN, start -> new ExportCall(start, ports.writes())))
                .addMethod(unary(StarlingGrpc.getGetMethod(), Role.READ, this::get))
                .addMethod(unary(StarlingGrpc.getStatusMethod(), Role.STATUS, this::status))
                .addMethod(unary(StarlingGrpc.getDrainMethod(), Role.ADMIN, this::drain))
                .build();
    }

    private void get(GetRequest request, Call<?> call) {
        WriteRules.checkId(request.getId());
        ports.writes().get(request.getId(), call.reply(reply -> answer(call, reply)));
    }

    private void status(StatusRequest unused, Call<?> call) {
        ports.admin().status(call.reply(status -> answer(call, status)));
    }

    private void drain(DrainRequest request, Call<?> call) {
        Drains.check(request);
        ports.admin().drain(request, call.reply(status -> {
            Drains.checkKnown(request, status);
            answer(call, status);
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
        return method(method, new Guarded<>(method, method::parseRequest, true), role, maker);
    }

    private <T> ServerMethodDefinition<Guarded.Incoming<T>, ByteString> method(
            MethodDescriptor<?, ?> method, Guarded<T> parser, Role role, Function<Call.Start, Call<T>> maker) {
        // The type does not show on the wire. gRPC keeps a single request back until the client's side closes, where
        // nothing would count its bytes, so every method is served as a stream.
        MethodDescriptor<Guarded.Incoming<T>, ByteString> encoded = method.toBuilder(parser, new Encoded())
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .build();
        return ServerMethodDefinition.create(encoded, (call, headers) -> {
            Set<Role> roles = rolesOf(headers);
            if (!roles.contains(role)) {
                Status status = roles.isEmpty() ? Status.UNAUTHENTICATED : Status.PERMISSION_DENIED;
                return refuse(call, status.withDescription(Authority.denial(roles, role)));
            }
            Call<T> started;
            try {
                started = maker.apply(new Call.Start(call, headers, memory, workers));
            } catch (BadInput bad) {
                return refuse(call, Status.INVALID_ARGUMENT.withDescription(bad.getMessage()));
            }
            Arrivals.OF_CALL.get().whenFull(reason -> started.fail(Status.RESOURCE_EXHAUSTED, reason));
            started.requestNext();
            return started;
        });
    }

    private Set<Role> rolesOf(Metadata headers) {
        return authority.rolesOf(headers.get(AUTHORIZATION));
    }

    private static <T> ServerCall.Listener<T> refuse(ServerCall<?, ?> call, Status status) {
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
