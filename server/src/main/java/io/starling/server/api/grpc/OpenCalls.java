package io.starling.server.api.grpc;

import io.grpc.BindableService;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.starling.server.api.guard.Holdings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Stands before the services that need no token. It lets only small requests through, however they are compressed. */
final class OpenCalls implements ServerInterceptor {
    static final int MOST_BYTES = 16 << 10;
    static final String TOO_LARGE = "the request is over the limit of " + MOST_BYTES + " bytes";

    private OpenCalls() {}

    static ServerServiceDefinition guard(BindableService service) {
        return ServerInterceptors.intercept(
                ServerInterceptors.useInputStreamMessages(service.bindService()), new OpenCalls());
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        Arrivals arrivals = Arrivals.OF_CALL.get();
        var listener = new Listener<>(call, arrivals, next.startCall(call, headers));
        arrivals.allowOnlySmall(
                Holdings.of(GrpcService.connectionOf(call)),
                reason -> listener.refuse(Status.RESOURCE_EXHAUSTED.withDescription(reason)));
        return listener;
    }

    private static final class Listener<Q> extends ForwardingServerCallListener.SimpleForwardingServerCallListener<Q> {
        private final ServerCall<Q, ?> call;
        private final Arrivals arrivals;
        private boolean refused;

        Listener(ServerCall<Q, ?> call, Arrivals arrivals, ServerCall.Listener<Q> service) {
            super(service);
            this.arrivals = arrivals;
            this.call = call;
        }

        @Override
        @SuppressWarnings("unchecked") // The service was made to take streams.
        public void onMessage(Q message) {
            try {
                byte[] bytes = ((InputStream) message).readNBytes(MOST_BYTES + 1);
                if (Packed.is((InputStream) message) && bytes.length <= MOST_BYTES) {
                    bytes = Packed.unpack(bytes, MOST_BYTES);
                    arrivals.inboundUncompressedSize(bytes.length);
                }
                if (bytes.length > MOST_BYTES) {
                    refuse(Status.RESOURCE_EXHAUSTED.withDescription(TOO_LARGE));
                } else if (!refused) {
                    super.onMessage((Q) new ByteArrayInputStream(bytes));
                }
            } catch (IOException | StatusRuntimeException broken) {
                refuse(Status.INVALID_ARGUMENT.withDescription("the request cannot be parsed"));
            }
        }

        @Override
        public void onHalfClose() {
            if (!refused) {
                super.onHalfClose();
            }
        }

        @Override
        public void onReady() {
            if (!refused) {
                super.onReady();
            }
        }

        void refuse(Status status) {
            if (!refused) {
                refused = true;
                call.close(status, new Metadata());
            }
        }
    }
}
