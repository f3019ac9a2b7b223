package io.starling.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.starling.api.CallHeaders;
import io.starling.api.v1.Answer;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Query;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Knows which gateways there are, and which of them answer. It asks one for the cluster's status now and then. */
final class Directory {
    private static final long TICK_NANOS = 100 * Loop.MILLI;

    /** Soon enough to leave a draining gateway before it stops. A large cluster's status costs more and is rarer. */
    private static final long POLL_NANOS = 500 * Loop.MILLI;

    private static final long POLL_NANOS_PER_NODE = 2 * Loop.MILLI;
    private static final long PROBE_NANOS = 2_000 * Loop.MILLI;

    /** Calls go to one gateway for this long, so that they share its messages and wake-ups. */
    private static final long TURN_NANOS = 50 * Loop.MILLI;

    /** One address, and the connections for one-shot calls to it. */
    final class Gateway {
        final String address;

        /** When a caller's call last got anything from it. */
        long heardNanos;

        /** When the newest of the small queries that it has answered was asked. */
        long answeredNanos;

        private final boolean given;

        /** Makes clients that use only a few gateways differ in which. */
        private final int rank = loop.random().nextInt();

        private @Nullable ManagedChannel channel;
        private int addressTurn;

        /** By its place among the name's addresses, the cluster that each named when it was last asked. */
        private final Map<Integer, String> named = new HashMap<>();

        private @Nullable AskLink askLink;
        private boolean advertised;
        private boolean draining;

        /** It has shown once that it belongs to this cluster. */
        private boolean reached;

        /** What it said when it was last asked, if anything. */
        private @Nullable ClusterStatus said;

        private boolean answering;
        private boolean asked;

        private Gateway(String address, boolean given) {
            this.address = address;
            this.given = given;
        }

        <Q, A> ClientCall<Q, A> call(
                MethodDescriptor<Q, A> method, CallOptions options, Q request, ClientCall.Listener<A> listener) {
            return call(method, options, loop.headers(), request, listener);
        }

        private <Q, A> ClientCall<Q, A> call(
                MethodDescriptor<Q, A> method,
                CallOptions options,
                Metadata headers,
                Q request,
                ClientCall.Listener<A> listener) {
            if (channel == null) {
                addressTurn = loop.addressTurns.current(address);
                channel = loop.channelTo(address, addressTurn);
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

        /** Notes what the present address has named, or null for none. */
        private boolean isSaidByMostAddresses(@Nullable String cluster) {
            int addresses = loop.addressTurns.count(address);
            named.keySet().removeIf(place -> place >= addresses);
            named.compute(addressTurn % addresses, (same, before) -> cluster);
            return 2 * Collections.frequency(named.values(), cluster) > addresses;
        }

        /** Whether it answers on a connection that was made after those of this turn were given up. */
        boolean answersAfter(int turn) {
            return answering && addressTurn > turn;
        }

        /** The turn of the connection that the last call took. */
        int addressTurn() {
            return addressTurn;
        }

        /** Lets the calls under way finish, and sends the questions elsewhere.
         * The next one connects anew, whatever gRPC's own back-off would say. */
        private void disconnect() {
            if (channel != null) {
                channel.shutdown();
                channel = null;
            }
            AskLink old = askLink;
            askLink = null;
            if (old != null) {
                // Later, since its listeners call this directory.
                loop.execute(() -> old.end(Status.UNAVAILABLE.withDescription("It has gone, or does not answer")));
            }
        }
    }

    final Probation probation;

    private final Loop loop;
    private final boolean pinned;
    private final Map<String, Gateway> known = new HashMap<>();
    private final Backoff backoff;
    private List<Gateway> inUse = List.of();
    private volatile List<String> addresses = List.of();
    private volatile boolean tokenIsKnown;
    private volatile @Nullable String conflict;
    private final Identity identity;

    /** The work that waits for the given addresses' first answers, or null once it need not. */
    private @Nullable List<Runnable> held = new ArrayList<>();

    /** The addresses that lead to one node each, as far as the cluster's status shows. */
    private volatile Set<String> nodeAddresses = Set.of();

    private String failedAddress = "";
    private @Nullable Status failure;
    private Consumer<String> onCluster = id -> {};
    private String meant = "";
    private long pollNanos = POLL_NANOS;
    private long polledNanos;
    private int polls;
    private boolean closed;

    Directory(Loop loop, ClientOptions options) {
        this.loop = loop;
        this.backoff = new Backoff(loop);
        this.probation = new Probation(loop);
        this.pinned = options.pinned;
        this.identity = new Identity(options.servers);
        options.servers.forEach(address -> known.put(address, new Gateway(address, true)));
        choose();
    }

    /** Tells the id of the cluster that all calls are meant for, whenever it is learnt. */
    void start(Consumer<String> onCluster) {
        this.onCluster = onCluster;
        onCluster.accept(identity.meant());
        loop.execute(this::tick);
        loop.startTicking(TICK_NANOS, this::tick);
    }

    /** The gateways that should have work. Any thread may ask. */
    List<String> addresses() {
        return addresses;
    }

    /** Runs the work once the given addresses have had the time to say which cluster they are of. */
    void whenSurveyed(Runnable work) {
        if (held == null) {
            work.run();
        } else {
            held.add(work);
        }
    }

    /**
     * Whether a call that is sent now could get an answer or a denial. One that names no cluster is refused everywhere.
     */
    boolean isCallable() {
        return identity.namesCluster()
                || (identity.isSurveyed() && inUse.stream().anyMatch(gateway -> gateway.answering));
    }

    /** For a call whose time is up before it was {@link #isCallable}. */
    StarlingException notCallable() {
        return failure != null && !tokenIsKnown
                ? new StarlingException(failedAddress, failure)
                : new StarlingException(
                        Status.Code.DEADLINE_EXCEEDED, "The servers did not say in time which cluster they are of");
    }

    /** Whether another connection to this address may lead to another gateway. Any thread may ask. */
    boolean mayBeBalancer(String address) {
        return !nodeAddresses.contains(address);
    }

    /** Why no cluster can be chosen, or null. Any thread may ask. */
    @Nullable
    String conflict() {
        return conflict;
    }

    /** Whether every gateway would deny the token too. While a new one is rolled out, only some know it. Any thread may ask. */
    boolean isDeniedByAll(Status status) {
        return StarlingException.isDenial(status) && !(status.getCode() == Status.Code.UNAUTHENTICATED && tokenIsKnown);
    }

    /** The gateway whose turn it is, other than those to avoid. One that answers is preferred. */
    @Nullable
    Gateway next(Set<Gateway> avoid) {
        Gateway fallback = null;
        List<Gateway> choice = avoid.isEmpty() ? probation.trusted(inUse, gateway -> gateway.address) : inUse;
        int turn = (int) (loop.now() / TURN_NANOS % choice.size());
        for (int tried = 0; tried < choice.size(); tried++) {
            Gateway gateway = choice.get((turn + tried) % choice.size());
            if (!avoid.contains(gateway)) {
                if (gateway.answering) {
                    return gateway;
                }
                fallback = gateway;
            }
        }
        return fallback;
    }

    /** Passes over a gateway until it has answered a probe. */
    void suspect(Gateway gateway) {
        if (gateway.answering) {
            gateway.answering = false;
            choose();
        }
    }

    void close() {
        closed = true;
        release();
        known.values().forEach(Gateway::disconnect);
    }

    private void tick() {
        if (closed) {
            return;
        }
        long now = loop.now();
        identity.tick(now);
        if (held != null || !identity.meant().equals(meant)) {
            choose();
        }
        where(gateway -> gateway.askLink != null)
                .forEach(gateway -> Objects.requireNonNull(gateway.askLink).tick());
        boolean anyAnswers = inUse.stream().anyMatch(gateway -> gateway.answering);
        for (Gateway gateway : known.values()) {
            boolean wanted = gateway.advertised
                    || pinned
                    || !anyAnswers
                    || inUse.contains(gateway)
                    || (gateway.given && !identity.isConfirmed());
            if (wanted && !gateway.answering && backoff.allows(gateway.address, now)) {
                probe(gateway);
            }
        }
        if (anyAnswers && now - polledNanos >= pollNanos) {
            polledNanos = now;
            List<Gateway> answering =
                    inUse.stream().filter(gateway -> gateway.answering).toList();
            probe(answering.get(Math.floorMod(polls++, answering.size())));
        }
    }

    private void probe(Gateway gateway) {
        if (gateway.asked) {
            return;
        }
        gateway.asked = true;
        var listener = new ClientCall.Listener<ClusterStatus>() {
            private @Nullable ClusterStatus reply;

            @Override
            public void onMessage(ClusterStatus status) {
                reply = status;
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                gateway.asked = false;
                onReply(gateway, status, reply);
            }
        };
        var options = CallOptions.DEFAULT.withDeadline(loop.deadlineAfter(PROBE_NANOS));
        Metadata toAnyCluster = loop.headers();
        toAnyCluster.discardAll(CallHeaders.CLUSTER);
        gateway.call(
                        StarlingGrpc.getStatusMethod(),
                        options,
                        toAnyCluster,
                        StatusRequest.getDefaultInstance(),
                        listener)
                .request(2);
    }

    private void onReply(Gateway gateway, Status status, @Nullable ClusterStatus cluster) {
        if (closed) {
            return;
        }
        gateway.said = cluster;
        if (gateway.given) {
            String id = cluster == null ? null : cluster.getClusterId();
            boolean speaksForName = gateway.isSaidByMostAddresses(id);
            identity.onReply(gateway.address, speaksForName || !identity.isRival(id) ? id : null, loop.now());
        }
        if (cluster != null) {
            review(gateway);
        } else if (gateway.given
                && StarlingException.isDenial(status)
                && where(each -> each.said != null).isEmpty()) {
            gateway.answering = true;
        } else {
            if (failure == null || status.getCode() != Status.Code.DEADLINE_EXCEEDED) {
                failedAddress = gateway.address;
                failure = status;
            }
            leave(gateway);
        }
        choose();
    }

    /** An advertised address, such as a loopback one seen through a tunnel, may lead to another cluster too. */
    private void review(Gateway gateway) {
        ClusterStatus cluster = Objects.requireNonNull(gateway.said);
        gateway.reached = identity.isOurs(cluster.getClusterId());
        if (gateway.reached) {
            gateway.answering = true;
            learn(cluster);
        } else if (identity.isSurveyed()) {
            leave(gateway);
        }
    }

    private void leave(Gateway gateway) {
        gateway.answering = false;
        loop.addressTurns.failed(gateway.address, gateway.addressTurn);
        gateway.disconnect();
        backoff.failed(gateway.address, loop.now(), gateway.reached || gateway.given ? 0 : PROBE_NANOS);
    }

    private void learn(ClusterStatus cluster) {
        pollNanos = POLL_NANOS + POLL_NANOS_PER_NODE * cluster.getNodesCount();
        known.values().forEach(gateway -> gateway.advertised = false);
        for (NodeStatus node : cluster.getNodesList()) {
            Gateway gateway = known.get(node.getApi());
            if (gateway == null && !pinned && !node.getStandby() && isAddress(node.getApi())) {
                gateway = new Gateway(node.getApi(), false);
                known.put(gateway.address, gateway);
                probe(gateway);
            }
            if (gateway != null) {
                gateway.advertised = true;
                gateway.draining = node.getDraining() || node.getStandby();
            }
        }
        for (Gateway gone : where(gateway -> !gateway.advertised && !gateway.given)) {
            gone.disconnect();
            known.remove(gone.address);
            loop.addressTurns.forget(gone.address);
        }
        List<String> apis =
                cluster.getNodesList().stream().map(NodeStatus::getApi).toList();
        nodeAddresses = known.keySet().stream()
                .filter(address -> apis.size() == 1 || Collections.frequency(apis, address) == 1)
                .collect(Collectors.toUnmodifiableSet());
    }

    private void choose() {
        if (!identity.meant().equals(meant)) {
            meant = identity.meant();
            onCluster.accept(meant);
            where(gateway -> gateway.said != null).forEach(this::review);
        }
        conflict = identity.conflict();
        tokenIsKnown = known.values().stream().anyMatch(gateway -> gateway.said != null);
        List<Gateway> chosen = where(gateway -> gateway.advertised && gateway.reached && !gateway.draining);
        if (pinned || chosen.stream().noneMatch(gateway -> gateway.answering)) {
            List<Gateway> advertised = chosen;
            chosen = where(gateway -> advertised.contains(gateway) || (gateway.given && !gateway.draining));
        }
        if (chosen.stream().noneMatch(gateway -> gateway.answering)) {
            chosen = where(gateway -> gateway.given || gateway.reached);
        }
        inUse = chosen;
        if (identity.isSurveyed()) {
            addresses = chosen.stream().map(gateway -> gateway.address).toList();
            release();
        }
    }

    private void release() {
        List<Runnable> waiting = held;
        held = null;
        if (waiting != null) {
            waiting.forEach(Runnable::run);
        }
    }

    private List<Gateway> where(Predicate<Gateway> test) {
        return known.values().stream()
                .filter(test)
                .sorted(Comparator.comparingInt(gateway -> gateway.rank))
                .toList();
    }

    private static boolean isAddress(String address) {
        try {
            return !address.isEmpty() && ClientOptions.parseAddress(address).getPort() > 0;
        } catch (IllegalArgumentException unusable) {
            return false;
        }
    }
}
