package io.starling.server.api.grpc;

import io.grpc.BindableService;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.health.v1.HealthCheckResponse;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.standby.Readiness;

/** Gives bad health to the callers of a node that stands by and wants them to leave, or wants no new ones, however well this gateway is. */
final class LeaversHealth implements ServerInterceptor {
    private static final HealthCheckResponse NOT_SERVING = HealthCheckResponse.newBuilder()
            .setStatus(HealthCheckResponse.ServingStatus.NOT_SERVING)
            .build();

    private LeaversHealth() {}

    static BindableService around(BindableService health) {
        return () -> ServerInterceptors.intercept(health, new LeaversHealth());
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        var corrected = new SimpleForwardingServerCall<>(call) {
            @Override
            @SuppressWarnings("unchecked") // It takes the place of a message of its own class.
            public void sendMessage(A message) {
                Connection caller = GrpcService.connectionOf(call);
                boolean leaving = message instanceof HealthCheckResponse
                        && Readiness.ofPassingNode(caller).isPresent();
                super.sendMessage(leaving ? (A) NOT_SERVING : message);
            }
        };
        return next.startCall(corrected, headers);
    }
}
