package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StarlingGrpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The heap runs out in the client's own code. */
class FullHeapTest extends TwoGateways implements ClientInterceptor {
    private boolean isFull;

    @Test
    void everyCallEndsAndLaterOnesAreToldWhy() {
        time.interceptors.add(this);
        StarlingClient client = connect(options(first).pinned(true));
        assertThat(time.await(report(client, "car", 1)).isApplied()).isTrue();
        first.onWrite = (request, replies) -> {};
        var sent = report(client, "car", 2);
        var waiting = report(client, "car", 3);
        time.advance(20);

        isFull = true;
        var last = report(client, "van", 1);
        time.advance(20);

        assertThat(List.of(sent, waiting, last))
                .allMatch(call -> call.isDone() && call.join().outcome() == Outcome.UNKNOWN);
        WriteResult later = time.await(report(client, "bus", 1));
        assertThat(later.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(later.error()).contains("OutOfMemoryError", "maxPendingBytes");
    }

    @Override
    public <Q, A> ClientCall<Q, A> interceptCall(MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
        boolean writes =
                method.getFullMethodName().equals(StarlingGrpc.getWriteMethod().getFullMethodName());
        return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
            @Override
            public void sendMessage(Q message) {
                if (isFull && writes) {
                    isFull = false;
                    throw new OutOfMemoryError("scripted");
                }
                super.sendMessage(message);
            }
        };
    }

    private static CompletableFuture<WriteResult> report(StarlingClient client, String id, long seq) {
        return client.write(Writes.update(id, seq, 13.4, 52.5).build());
    }
}
