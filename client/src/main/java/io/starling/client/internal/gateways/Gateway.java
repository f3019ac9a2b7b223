package io.starling.client.internal.gateways;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.starling.api.v1.Answer;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Query;
import io.starling.client.internal.transport.Loop;
import org.jspecify.annotations.Nullable;

/** One address, what the {@link Directory} has found there, and the connections for one-shot calls to it. */
public final class Gateway {
    public final String address;

    /** When a caller's call last got anything from it. */
    long heardNanos;

    /** When the newest of the small queries that it has answered was asked. */
    long answeredNanos;

    final Server server;

    /** Makes clients that use only a few gateways differ in which. */
    final int rank;

    /** The cluster that it last named, if it ever has. */
    @Nullable
    String cluster;

    /** What it said when it was last probed, if anything. */
    @Nullable
    ClusterStatus said;

    /** Its last status was that of the client's cluster. */
    boolean reached;

    boolean answering;
    boolean probing;

    /** Whether any probe has ended, if only in failure. */
    boolean probed;

    private final Loop loop;
    private @Nullable ManagedChannel channel;
    private @Nullable AskLink askLink;
    private int connection;

    Gateway(Loop loop, Server server, String address) {
        this.loop = loop;
        this.server = server;
        this.address = address;
        this.rank = loop.random().nextInt();
    }

    public <Q, A> ClientCall<Q, A> call(
            MethodDescriptor<Q, A> method,
            CallOptions options,
            Metadata headers,
            Q request,
            ClientCall.Listener<A> listener) {
        if (channel == null) {
            channel = loop.channelTo(address);
        }
        ClientCall<Q, A> call = channel.newCall(method, options);
        call.start(listener, headers);
        call.sendMessage(request);
        call.halfClose();
        return call;
    }

    void ask(Query query, ClientCall.Listener<Answer> listener) {
        if (askLink == null || askLink.hasEnded()) {
            askLink = new AskLink(loop, address);
            askLink.start();
        }
        askLink.ask(query, listener);
    }

    /** Counts the connections that were given up. */
    int connection() {
        return connection;
    }

    /** Whether it answers on a later connection than this one, which a balancer may have led to another node. */
    boolean answersAfter(int earlier) {
        return answering && connection > earlier;
    }

    void tick() {
        if (askLink != null) {
            askLink.tick();
        }
    }

    /** Closes the connection for calls once those under way have finished. */
    void hangUp() {
        if (channel != null) {
            channel.shutdown();
            channel = null;
        }
    }

    /**
     * Lets the calls under way finish, and sends the questions elsewhere. The next call connects anew, whatever gRPC's
     * own back-off would say.
     */
    void disconnect() {
        connection++;
        hangUp();
        AskLink old = askLink;
        askLink = null;
        if (old != null) {
            // Later, since its listeners call the directory.
            loop.execute(() -> old.end(Status.UNAVAILABLE.withDescription("It has gone, or does not answer")));
        }
    }
}
