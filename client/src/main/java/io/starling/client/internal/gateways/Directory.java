package io.starling.client.internal.gateways;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.starling.api.CallHeaders;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.client.StarlingException;
import io.starling.client.internal.transport.Addresses;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Settings;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Knows which gateways there are, and which of them answer. It asks one for the cluster's status now and then. A name
 * stands for all its addresses, and each is judged by itself, so the order in which DNS gives them does not matter.
 */
public final class Directory {
    /** What calls name until the client knows its cluster. */
    public static final String UNSETTLED = Identity.UNSETTLED;

    private static final long TICK_NANOS = 100 * Loop.MILLI;

    /** Soon enough to leave a draining gateway before it stops. A large cluster's status costs more and is rarer. */
    private static final long POLL_NANOS = 500 * Loop.MILLI;

    private static final long POLL_NANOS_PER_NODE = 2 * Loop.MILLI;
    private static final long PROBE_NANOS = 2_000 * Loop.MILLI;

    /** Calls go to one gateway for this long, so that they share its messages and wake-ups. */
    private static final long TURN_NANOS = 50 * Loop.MILLI;

    final Probation probation;

    private final Loop loop;
    private final boolean pinned;
    private final String givenServers;
    private final Identity identity;
    private final Backoff backoff;
    private final Map<String, Server> servers = new LinkedHashMap<>();
    private final Map<String, Gateway> known = new HashMap<>();
    private final CountDownLatch started = new CountDownLatch(1);
    private List<Gateway> inUse = List.of();
    private volatile List<String> addresses = List.of();
    private volatile List<String> listeners = List.of();
    private volatile boolean tokenIsKnown;
    private volatile @Nullable String conflict;

    /** The most telling failure of a lookup or a probe since the last status came. */
    private volatile @Nullable Failure failure;

    /** The work that waits for the given addresses' first answers, or null once it need not. */
    private @Nullable List<Runnable> held = new ArrayList<>();

    /** The servers that lead to one node each, as far as the cluster's status shows. */
    private volatile Set<String> singleNodes = Set.of();

    private Consumer<String> onCluster = id -> {};
    private String meant;
    private long pollNanos = POLL_NANOS;
    private long polledNanos;
    private int polls;
    private boolean closed;

    public Directory(Loop loop, Settings settings) {
        this.loop = loop;
        this.backoff = new Backoff(loop);
        this.probation = new Probation(loop);
        this.pinned = settings.pinned;
        this.givenServers = String.join(", ", settings.servers);
        this.identity = new Identity(loop, settings.clusterId);
        this.meant = identity.meant();
        settings.servers.forEach(name -> servers.put(name, new Server(name, true)));
    }

    /** Tells the cluster that calls must name, now and whenever that changes. */
    public void start(Consumer<String> onCluster) {
        this.onCluster = onCluster;
        onCluster.accept(meant);
        loop.execute(this::tick);
        loop.startTicking(TICK_NANOS, this::tick);
    }

    /** Opens once a server has answered, or all have been tried. Any thread may ask. */
    public CountDownLatch started() {
        return started;
    }

    /** The gateways that should have work. Any thread may ask. */
    public List<String> addresses() {
        return addresses;
    }

    /** All that should hear of a wait, also those that should have no work. Any thread may ask. */
    public List<String> listeners() {
        return listeners;
    }

    /** Runs the work once the given addresses have had the time to say which cluster they are of. */
    public void whenSurveyed(Runnable work) {
        if (held == null) {
            work.run();
        } else {
            held.add(work);
        }
    }

    /**
     * Whether a call that is sent now could get an answer or a denial.
     *
     * @param needsCluster whether it is refused everywhere until the client knows its cluster
     */
    boolean isCallable(boolean needsCluster) {
        return !inUse.isEmpty() && identity.isSurveyed() && (!needsCluster || identity.isSettled() || anyAnswers());
    }

    /** Why a call was not {@link #isCallable} in its time. */
    public StarlingException notCallable() {
        String disagreement = conflict;
        if (disagreement != null) {
            return new StarlingException(Status.Code.FAILED_PRECONDITION, disagreement);
        }
        return Objects.requireNonNullElseGet(
                        failure(), () -> new Failure(String.join(", ", servers.keySet()), Status.DEADLINE_EXCEEDED))
                .asException();
    }

    /** Whether another connection to this address may lead to another gateway. Any thread may ask. */
    public boolean mayBeBalancer(String address) {
        return !singleNodes.contains(Addresses.serverOf(address));
    }

    /** Why no cluster can be chosen, or null. Any thread may ask. */
    public @Nullable String conflict() {
        return conflict;
    }

    /** What has gone wrong since a gateway last gave its status, or null. Any thread may ask. */
    public @Nullable Failure failure() {
        String doubt = identity.doubt();
        return doubt == null ? failure : new Failure(givenServers, Status.UNAVAILABLE.withDescription(doubt));
    }

    /** Whether every gateway would deny the token too. While a new one is rolled out, only some know it. Any thread may ask. */
    public boolean isDeniedByAll(Status status) {
        return Failure.isDenial(status) && !(status.getCode() == Status.Code.UNAUTHENTICATED && tokenIsKnown);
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

    public void close() {
        closed = true;
        release();
        known.values().forEach(Gateway::disconnect);
    }

    private void tick() {
        if (closed) {
            return;
        }
        long now = loop.now();
        if (!identity.isCertain()) {
            choose();
        }
        for (Server server : List.copyOf(servers.values())) {
            if (server.addresses.isEmpty() && isWanted(server) && backoff.allows(server.name, now)) {
                lookUp(server);
            }
        }
        for (Gateway gateway : List.copyOf(known.values())) {
            gateway.tick();
            boolean wanted = isWanted(gateway.server) || inUse.contains(gateway);
            if (wanted && !gateway.answering && backoff.allows(gateway.address, now)) {
                check(gateway);
            } else if (gateway.server.retiring && !gateway.probing && !inUse.contains(gateway)) {
                // Even an idle connection to a node that stands by makes every subscriber's proof of freshness later.
                gateway.hangUp();
            }
        }
        if (anyAnswers() && now - polledNanos >= pollNanos) {
            polledNanos = now;
            List<Gateway> answering =
                    inUse.stream().filter(gateway -> gateway.answering).toList();
            check(answering.get(Math.floorMod(polls++, answering.size())));
        }
    }

    private boolean isWanted(Server server) {
        return server.advertised || pinned || !identity.isCertain() || !anyAnswers();
    }

    private boolean anyAnswers() {
        return inUse.stream().anyMatch(gateway -> gateway.answering);
    }

    private void check(Gateway gateway) {
        if (!gateway.probing) {
            probe(gateway);
            lookUp(gateway.server);
        }
    }

    /** A name that cannot be resolved keeps the addresses that it had. */
    private void lookUp(Server server) {
        if (server.lookingUp) {
            return;
        }
        server.lookingUp = true;
        loop.lookUp(server.name, (found, status) -> {
            server.lookingUp = false;
            server.lookedUp = true;
            if (closed || !server.equals(servers.get(server.name))) {
                return;
            }
            if (!status.isOk()) {
                failure = new Failure(server.name, status).orIfMoreTelling(failure);
                backoff.failed(server.name, loop.now(), server.given ? 0 : PROBE_NANOS);
                choose();
            } else if (!found.equals(server.addresses)) {
                server.addresses = found;
                found.stream().filter(address -> !known.containsKey(address)).forEach(address -> add(server, address));
                choose();
            }
        });
    }

    private void add(Server server, String address) {
        var gateway = new Gateway(loop, server, address);
        known.put(address, gateway);
        probe(gateway);
    }

    private void probe(Gateway gateway) {
        gateway.probing = true;
        var listener = new ClientCall.Listener<ClusterStatus>() {
            private @Nullable ClusterStatus reply;

            /** A node names its cluster at once, also while that has no leader to give the status. */
            @Override
            public void onHeaders(Metadata headers) {
                String cluster = headers.get(CallHeaders.CLUSTER);
                if (!closed && cluster != null && !cluster.equals(gateway.cluster)) {
                    onNamed(gateway, cluster);
                    choose();
                }
            }

            @Override
            public void onMessage(ClusterStatus status) {
                reply = status;
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                gateway.probing = false;
                gateway.probed = true;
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

    private void onNamed(Gateway gateway, String cluster) {
        if (identity.isSettled() && !cluster.equals(meant) && !cluster.equals(gateway.cluster)) {
            Loop.LOG.log(Level.WARNING, stranger(gateway, cluster).message());
        }
        gateway.cluster = cluster;
    }

    private Failure stranger(Gateway gateway, String cluster) {
        String cause = "It is of the cluster " + cluster + ", and this client uses no other than " + meant;
        return new Failure(gateway.address, Status.UNAVAILABLE.withDescription(cause));
    }

    private void onReply(Gateway gateway, Status status, @Nullable ClusterStatus cluster) {
        if (closed) {
            return;
        }
        gateway.said = cluster;
        if (cluster != null) {
            onNamed(gateway, cluster.getClusterId());
            settleIdentity();
            review(gateway);
        } else if (gateway.server.given
                && Failure.isDenial(status)
                && where(each -> each.said != null).isEmpty()) {
            gateway.answering = true;
        } else {
            failure = new Failure(gateway.address, status).orIfMoreTelling(failure);
            leave(gateway);
        }
        choose();
    }

    /** An advertised address, such as a loopback one seen through a tunnel, may lead to another cluster too. */
    private void review(Gateway gateway) {
        ClusterStatus cluster = Objects.requireNonNull(gateway.said);
        gateway.reached = cluster.getClusterId().equals(meant);
        if (gateway.reached) {
            gateway.answering = true;
            failure = null;
            learn(cluster);
        } else if (identity.isSurveyed()) {
            failure = identity.isSettled() ? stranger(gateway, cluster.getClusterId()) : failure;
            leave(gateway);
        }
    }

    private void leave(Gateway gateway) {
        gateway.answering = false;
        gateway.disconnect();
        backoff.failed(gateway.address, loop.now(), gateway.reached || gateway.server.given ? 0 : PROBE_NANOS);
    }

    private void learn(ClusterStatus cluster) {
        pollNanos = POLL_NANOS + POLL_NANOS_PER_NODE * cluster.getNodesCount();
        servers.values().forEach(server -> server.advertised = false);
        for (NodeStatus node : cluster.getNodesList()) {
            Server server = servers.get(node.getApi());
            if (server == null && !pinned && !node.getStandby() && Addresses.isServer(node.getApi())) {
                server = new Server(node.getApi(), false);
                servers.put(server.name, server);
                lookUp(server);
            }
            if (server != null) {
                server.advertised = true;
                server.retiring = node.getDraining() || node.getStandby();
            }
        }
        servers.values().removeIf(server -> !server.advertised && !server.given);
        List<String> apis =
                cluster.getNodesList().stream().map(NodeStatus::getApi).toList();
        singleNodes = servers.keySet().stream()
                .filter(name -> apis.size() == 1 || Collections.frequency(apis, name) == 1)
                .collect(Collectors.toUnmodifiableSet());
    }

    private void settleIdentity() {
        identity.review(
                where(gateway -> gateway.server.given),
                servers.values().stream().filter(server -> server.given).toList());
        conflict = identity.conflict();
        if (!identity.meant().equals(meant)) {
            meant = identity.meant();
            onCluster.accept(meant);
            where(gateway -> gateway.said != null).forEach(this::review);
        }
    }

    /** Some DNS servers give only a few of a name's addresses at a time, so one that answers stays. */
    private static boolean isGone(Gateway gateway) {
        Server server = gateway.server;
        return !(server.given || server.advertised)
                || !(gateway.answering || gateway.probing || server.addresses.contains(gateway.address));
    }

    private void choose() {
        settleIdentity();
        for (Gateway gone : where(Directory::isGone)) {
            gone.disconnect();
            known.remove(gone.address);
        }
        tokenIsKnown = known.values().stream().anyMatch(gateway -> gateway.said != null);
        List<Gateway> chosen =
                where(gateway -> gateway.server.advertised && gateway.reached && !gateway.server.retiring);
        if (pinned || chosen.stream().noneMatch(gateway -> gateway.answering)) {
            List<Gateway> advertised = chosen;
            chosen = where(
                    gateway -> advertised.contains(gateway) || (gateway.server.given && !gateway.server.retiring));
        }
        if (chosen.stream().noneMatch(gateway -> gateway.answering)) {
            chosen = where(gateway -> gateway.server.given || gateway.reached);
        }
        inUse = chosen;
        addresses = isCallable(true)
                ? chosen.stream().map(gateway -> gateway.address).toList()
                : List.of();
        listeners = where(gateway -> conflict == null && (gateway.server.given || gateway.reached)).stream()
                .map(gateway -> gateway.address)
                .toList();
        if (identity.isSurveyed()) {
            release();
        }
        if (started.getCount() > 0 && hasStarted()) {
            started.countDown();
        }
    }

    private boolean hasStarted() {
        return known.values().stream().anyMatch(gateway -> gateway.cluster != null)
                || (servers.values().stream().allMatch(server -> server.lookedUp)
                        && known.values().stream().allMatch(gateway -> gateway.probed));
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
}
