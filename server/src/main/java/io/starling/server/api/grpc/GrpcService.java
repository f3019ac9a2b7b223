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
import io.starling.server.api.intake.Connection;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** The methods of {@code starling.v1.Starling}, each with the role that it needs. */
public final class GrpcService {
    /** Every call's transport must have it. */
    public static final Attributes.Key<Connection> CONNECTION = Attributes.Key.create("connection");

    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private final Ports ports;
    private final Authority authority;
    private final Budget memory;
    private final Executor workers;

    /** @param workers for work that would hold up an event loop or an actor */
    public GrpcService(Ports ports, Authority authority, Budget memory, Executor workers) {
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
                        WriteCall::read,
                        Role.WRITE,
                        (call, headers) -> new WriteCall(call, memory, ports.writes(), rolesOf(headers), headers)))
                .addMethod(method(
                        StarlingGrpc.getQueryMethod(),
                        Role.READ,
                        (call, headers) -> new QueryCall(call, memory, ports.queries(), workers)))
                .addMethod(method(
                        StarlingGrpc.getAskMethod(),
                        Role.READ,
                        (call, headers) -> new AskCall(call, memory, ports.queries())))
                .addMethod(method(
                        StarlingGrpc.getWatchMethod(),
                        Role.READ,
                        (call, headers) -> new WatchCall(call, memory).open(ports.queries())))
                .addMethod(method(
                        StarlingGrpc.getExportMethod(),
                        Role.ADMIN,
                        (call, headers) -> new ExportCall(call, memory, ports.writes(), workers)))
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

    private <T> ServerMethodDefinition<Supplier<T>, ByteString> unary(
            MethodDescriptor<T, ?> method, Role role, BiConsumer<T, Call<?>> answerer) {
        return method(method, role, (call, headers) -> new SingleCall<>(call, memory) {
            @Override
            void answer(T request) {
                answerer.accept(request, this);
            }
        });
    }

    private <T> ServerMethodDefinition<Supplier<T>, ByteString> method(
            MethodDescriptor<T, ?> method, Role role, BiFunction<ServerCall<?, ByteString>, Metadata, Call<T>> start) {
        return method(method, method::parseRequest, role, start);
    }

    private <T> ServerMethodDefinition<Supplier<T>, ByteString> method(
            MethodDescriptor<?, ?> method,
            Guarded.Reader<T> reader,
            Role role,
            BiFunction<ServerCall<?, ByteString>, Metadata, Call<T>> start) {
        // The type does not show on the wire. gRPC keeps a single request back until the client's side closes, where
        // nothing would count its bytes, so every method is served as a stream.
        MethodDescriptor<Supplier<T>, ByteString> encoded = method.toBuilder(
                        new Guarded<>(method, reader), new Encoded())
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
                started = start.apply(call, headers);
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
