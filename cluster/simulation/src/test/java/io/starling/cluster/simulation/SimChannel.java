package io.starling.cluster.simulation;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.starling.cluster.sim.Costs.Work;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.SimThread;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Cluster.Gateway;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The Java client's connection to one gateway, over the simulated network. It has no flow control. */
final class SimChannel extends ManagedChannel {
    private static final int CONTROL_BYTES = 50;

    private final Cluster cluster;
    private final World world;
    private final SimNode node;
    private final Network.Connection up;
    private final Network.Connection down;
    private final List<Call<?, ?>> open = new ArrayList<>();
    private boolean shut;

    /** When the message that the gateway now reads reached its machine. */
    private long arrivedNanos;

    /** The process that the connection has reached, and its thread for this connection. */
    private @Nullable Gateway gateway;

    private @Nullable SimThread thread;

    SimChannel(Cluster cluster, String name) {
        this.cluster = cluster;
        world = cluster.world;
        node = world.node(name);
        up = world.network().connect(Cluster.CLIENTS, name);
        down = world.network().connect(name, Cluster.CLIENTS);
    }

    @Override
    public <Q, A> ClientCall<Q, A> newCall(MethodDescriptor<Q, A> method, CallOptions options) {
        return new Call<>(method, options.getDeadline());
    }

    @Override
    public ManagedChannel shutdown() {
        shut = true;
        return this;
    }

    @Override
    public ManagedChannel shutdownNow() {
        List.copyOf(open).forEach(call -> call.cancel("The channel was shut down", null));
        return shutdown();
    }

    @Override
    public boolean isShutdown() {
        return shut;
    }

    @Override
    public boolean isTerminated() {
        return shut && open.isEmpty();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        return isTerminated();
    }

    @Override
    public String authority() {
        return node.name();
    }

    private void toGateway(long bytes, Runnable task) {
        up.send(bytes, () -> {
            if (gateway == null || !gateway.listens()) {
                gateway = cluster.gatewayAt(node.name());
                thread = gateway == null ? null : gateway.portThread();
                if (gateway != null) {
                    node.onReset(this::reset);
                    gateway.whenShut(this::hangUp);
                }
            }
            if (thread != null) {
                long nanos = world.nanos();
                thread.execute(() -> {
                    arrivedNanos = nanos;
                    task.run();
                });
            } else if (node.up()) {
                reset();
            } else {
                node.onReset(this::reset);
            }
        });
    }

    private void hangUp() {
        for (Call<?, ?> call : open) {
            PortCalls.Call served = call.served;
            if (served != null && call.servedOn != null) {
                call.servedOn.execute(served::cancel);
            }
        }
        reset();
    }

    private void reset() {
        Status status = Status.UNAVAILABLE.withDescription("Connection reset");
        down.send(CONTROL_BYTES, () -> List.copyOf(open).forEach(call -> call.close(status)));
    }

    private final class Call<Q, A> extends ClientCall<Q, A> implements PortCalls.Caller {
        private final MethodDescriptor<Q, A> method;
        private final String name;
        private final @Nullable Deadline deadline;
        private Listener<A> listener = new Listener<>() {};
        private boolean ready;

        // The gateway's side.
        private PortCalls.@Nullable Call served;
        private @Nullable SimThread servedOn;

        Call(MethodDescriptor<Q, A> method, @Nullable Deadline deadline) {
            this.method = method;
            this.name = Objects.requireNonNull(method.getBareMethodName());
            this.deadline = deadline;
        }

        @Override
        public void start(Listener<A> given, Metadata headers) {
            listener = given;
            open.add(this);
            if (deadline != null) {
                world.after(deadline.timeRemaining(TimeUnit.NANOSECONDS), () -> abort(Status.DEADLINE_EXCEEDED));
            }
            toGateway(CONTROL_BYTES, () -> {
                servedOn = thread;
                toClient(CONTROL_BYTES, Work.NONE, () -> {
                    ready = true;
                    listener.onReady();
                });
                served = PortCalls.open(name, headers, Objects.requireNonNull(gateway).ports, this);
            });
        }

        @Override
        public void sendMessage(Q message) {
            byte[] bytes;
            try (InputStream encoded = method.streamRequest(message)) {
                bytes = encoded.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            var price = cluster.prices.ofRequest(name, bytes);
            toGateway(price.bytes(), () -> {
                if (served != null && servedOn != null && servedOn == thread) {
                    servedOn.spend(price.receiver());
                    served.take(bytes);
                }
            });
        }

        @Override
        public void cancel(@Nullable String reason, @Nullable Throwable cause) {
            world.after(0, () -> abort(Status.CANCELLED.withDescription(reason)));
        }

        @Override
        public boolean isReady() {
            return ready;
        }

        @Override
        public void request(int messages) {}

        @Override
        public void halfClose() {}

        @Override
        public void reply(ByteString reply) {
            byte[] bytes = reply.toByteArray();
            var price = cluster.prices.ofReply(name, bytes);
            toClient(price.bytes(), price.sender(), () -> {
                cluster.knownToClients.add(node.name());
                listener.onMessage(method.parseResponse(new ByteArrayInputStream(bytes)));
            });
        }

        @Override
        public void end(Status status) {
            toClient(CONTROL_BYTES, Work.NONE, () -> close(status));
        }

        @Override
        public long backlogBytes() {
            return down.unreceivedBytes();
        }

        @Override
        public long waitedNanos() {
            return world.nanos() - arrivedNanos;
        }

        private void toClient(long bytes, Work work, Runnable task) {
            SimThread sender = Objects.requireNonNull(servedOn);
            Runnable arrive = () -> {
                if (open.contains(this)) {
                    task.run();
                }
            };
            world.afterWork(() -> sender.execute(() -> {
                sender.spend(work);
                world.afterWork(() -> down.send(bytes, arrive));
            }));
        }

        private void abort(Status status) {
            if (close(status)) {
                toGateway(CONTROL_BYTES, () -> {
                    if (served != null && servedOn == thread) {
                        served.cancel();
                        served = null;
                    }
                });
            }
        }

        private boolean close(Status status) {
            boolean wasOpen = open.remove(this);
            if (wasOpen) {
                listener.onClose(status, new Metadata());
            }
            return wasOpen;
        }
    }
}
