package io.starling.cluster.simulation;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import io.starling.client.WorldLoop;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.node.Node;
import io.starling.cluster.node.Operator;
import io.starling.cluster.port.Door;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.cluster.rescue.Survivors;
import io.starling.cluster.sim.Machine;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.SimThread;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real nodes of one run, as an operator and a client can reach them. */
final class Cluster {
    static final int MOST_WHEN_SMALL = 8;

    /** The name on the network of the machine that the Java clients run on. */
    static final String CLIENTS = "clients";

    private static final Set<NodeSettings.Role> ALL_ROLES = EnumSet.allOf(NodeSettings.Role.class);
    private static final String PORT = ":7000";
    private static final int PORT_THREADS = 2;

    private static final long REFUSE_WITHIN_NANOS = World.millis(1_000);

    /** One run of a gateway's process. */
    final class Gateway implements Door {
        final SimNode machine;
        final Ports ports;
        private final Node node;
        private final List<SimThread> portThreads = new ArrayList<>();
        private final List<Runnable> hangUps = new ArrayList<>();
        private int connections;
        private boolean shut;

        private Gateway(SimNode machine, Node node) {
            this.machine = machine;
            this.node = node;
            this.ports = node.ports().orElseThrow();
            ports.writes().tickets().attach(this);
        }

        /** What has come so far is still read. */
        @Override
        public void shut(Runnable then) {
            shut = true;
            hangUps.forEach(hangUp -> world.after(0, hangUp));
            hangUps.clear();
            var reading = new AtomicInteger(1 + portThreads.size());
            Runnable onRead = () -> {
                if (reading.decrementAndGet() == 0) {
                    then.run();
                }
            };
            portThreads.forEach(thread -> thread.execute(onRead));
            world.after(0, () -> call(onRead));
        }

        @Override
        public void open() {
            shut = false;
        }

        /** Whether callers can reach it. */
        boolean listens() {
            return alive() && !shut;
        }

        void whenShut(Runnable hangUp) {
            hangUps.add(hangUp);
        }

        /** A node that does not know the space turns its callers away, as the server does. */
        Ports in(String space) {
            return ports.spaces().find(space).orElseGet(() -> UnknownSpace.at(ports, space));
        }

        boolean alive() {
            return machine.up() && node.equals(running.get(machine.name()));
        }

        /** Makes a call on the ports, unless the process ends first. */
        void call(Runnable call) {
            if (alive()) {
                machine.inProcess(call);
            }
        }

        /** The thread for a new connection. */
        SimThread portThread() {
            if (portThreads.size() < PORT_THREADS) {
                portThreads.add(machine.newThread());
            }
            return portThreads.get(connections++ % PORT_THREADS);
        }

        /** Fails if the gateway should refuse what it is asked at this time. */
        void served(String what, long atNanos) {
            Long sinceNanos = cutOffNanos.get(machine.name());
            if (sinceNanos != null && atNanos - sinceNanos > REFUSE_WITHIN_NANOS) {
                throw new Violation(
                        Promise.NO_MINORITY,
                        machine.name() + " gave " + what + " " + (atNanos - sinceNanos) / 1_000_000
                                + " ms after the cut");
            }
        }
    }

    final World world;
    final Prices prices;
    Releases releases = new Releases(Level.ofThisRelease());

    /** Whether nodes after the third may share a machine or a zone. */
    final boolean sharesMachines;

    /** Since when each node has been cut off from the majority. */
    final Map<String, Long> cutOffNanos = new HashMap<>();

    /** Whether it has so many public ports and region hosts that some gateways stand by, and hosts get relays. */
    final boolean large;

    /** The nodes that the operator has asked to drain for good, whatever came of it. */
    private final Set<String> everDrained = new HashSet<>();

    final List<SpreadCheck> spreadChecks = List.of(
            new SpreadCheck(this::machineOf, 2, everDrained::contains),
            new SpreadCheck(this::zoneOf, 3, everDrained::contains));

    /** The nodes whose drain for good the cluster has accepted. */
    final Set<String> acceptedDrains = new HashSet<>();

    /** The nodes whose addresses a Java client was given, or that have answered it. */
    final Set<String> knownToClients = new HashSet<>();

    /** The nodes to which a leader has sent a view, whether or not that has arrived. */
    private final Set<String> admitted = new HashSet<>();

    private final SplittableRandom random;
    private final List<String> seeds = new ArrayList<>();
    private final Operator operator = new Operator();
    private final Map<String, NodeSettings> settings = new LinkedHashMap<>();
    private final Map<String, Node> running = new LinkedHashMap<>();
    private final Map<String, Gateway> gateways = new LinkedHashMap<>();

    /** Later nodes may not vote, so that a larger cluster too can have three voters and one to spare. */
    private int mostVoters = Integer.MAX_VALUE;

    /** Where nodes share machines, those after the third are put on the first so many. */
    private int sharedMachines;

    private boolean hasZones;

    /** Whether the machine has two cores for each thread of a node's regions. */
    private IntPredicate hasCores = this::isUnshared;

    private ClusterStatus status = ClusterStatus.getDefaultInstance();

    Cluster(World world, int size) {
        this(world, size, new Releases(Level.ofThisRelease()));
    }

    Cluster(World world, int size, Releases releases) {
        this(world, size, releases, MirrorLimits::forHeap);
    }

    Cluster(World world, int size, Releases releases, LongFunction<MirrorLimits> mirrorLimits) {
        operator.mirrorLimits = mirrorLimits;
        this.releases = releases;
        this.world = world;
        this.random = world.random().split();
        prices = new Prices(world, 1);
        large = size > MOST_WHEN_SMALL;
        sharesMachines = random.nextInt(4) == 0;
        if (sharesMachines) {
            sharedMachines = List.of(1, 3, 5, 5, 30).get(random.nextInt(5));
            hasZones = sharedMachines > 3 || random.nextBoolean();
        }
        mostVoters = sharesMachines || random.nextBoolean() ? mostVoters : 4;
        for (int i = 0; i < Math.min(size, 3); i++) {
            seeds.add("n" + i);
        }
        for (int i = 0; i < size; i++) {
            join();
        }
    }

    /** A cluster as its user runs it: in three zones, and with the same command line on the first node of each machine. */
    Cluster(World world, int machines, int nodesEach) {
        this.world = world;
        this.random = world.random().split();
        prices = new Prices(world, 1);
        large = true;
        sharesMachines = nodesEach > 1;
        seeds.addAll(List.of("n0", "n1", "n2"));
        for (int node = 0; node < machines * nodesEach; node++) {
            join(node < machines, node % machines, "z" + node % machines % 3, 1, ALL_ROLES);
        }
    }

    /** The same on machines whose work takes time, and whose speeds differ by up to a factor of two. */
    Cluster(World world, Layout layout, int standsFor) {
        this.world = world;
        this.random = world.random().split();
        prices = new Prices(world, standsFor);
        world.charge(prices);
        large = layout.nodes() > MOST_WHEN_SMALL;
        sharesMachines = layout.nodes() > layout.machines();
        seeds.addAll(List.of("n0", "n1", "n2"));
        hasCores = machine -> machine < layout.largeMachines();
        List<Machine> machines = IntStream.range(0, layout.machines())
                .mapToObj(machine -> new Machine(
                        world, layout.coresOf(machine), layout.speedOf(machine) * random.nextDouble(0.7, 1.4)))
                .toList();
        for (int node = 0; node < layout.nodes(); node++) {
            int machine = layout.machineOf(node);
            world.node("n" + node).putOn(machines.get(machine));
            join(layout.hasApi(node), machine, "z" + machine % 3, layout.coresOf(machine) / 2, layout.rolesOf(node));
        }
    }

    String join() {
        boolean gateway = settings.isEmpty() || random.nextInt(5) < (large ? 4 : 2);
        int machine = sharesMachines && settings.size() >= 3 ? random.nextInt(sharedMachines) : settings.size();
        String zone = hasZones ? "z" + machine % 3 : "";
        var roles =
                settings.size() < mostVoters ? ALL_ROLES : EnumSet.complementOf(EnumSet.of(NodeSettings.Role.VOTER));
        return join(gateway, machine, zone, large ? random.nextInt(2, 5) : random.nextInt(1, 3), roles);
    }

    private String join(boolean gateway, int machine, String zone, int hosts, Set<NodeSettings.Role> roles) {
        String name = "n" + settings.size();
        settings.put(
                name, new NodeSettings(name, seeds, gateway ? name + PORT : "", "m" + machine, zone, hosts, roles));
        world.node(name).cores(hasCores.test(machine) || !sharesMachines ? 2 * hosts : hosts);
        world.node(name).machineCores(hosts == 1 || !hasCores.test(machine) ? 1 : 2 * hosts);
        world.node(name).jumpClock(random.nextLong(-2_000_000, 2_000_000));
        if (seeds.equals(List.of(name))) {
            Survivors.mark(world.node(name).disk(Address.AGENT)); // No other cluster of one may grow.
        }
        start(name);
        return name;
    }

    private boolean isUnshared(int machine) {
        return !sharesMachines;
    }

    /** They hold from the node's next start. */
    void giveSeeds(String name, List<String> given) {
        NodeSettings old = settings.get(name);
        settings.put(
                name,
                new NodeSettings(name, given, old.api(), old.machine(), old.zone(), old.regionHosts(), old.roles()));
    }

    List<String> names() {
        return List.copyOf(settings.keySet());
    }

    /** Takes each message that a node sends. */
    void observe(Address to, Envelope message) {
        if (message.getMember().getPoll().hasView()) {
            admitted.add(to.node());
        }
    }

    /** Whether the node has started, but the cluster has never taken it in. It is then no part of any majority. */
    boolean isOutsider(String name) {
        return !admitted.isEmpty() && !admitted.contains(name);
    }

    String machineOf(String name) {
        return settings.get(name).machine();
    }

    String zoneOf(String name) {
        return settings.get(name).zone();
    }

    List<String> inZoneOf(String name) {
        return names().stream()
                .filter(other ->
                        settings.get(other).zone().equals(settings.get(name).zone()))
                .toList();
    }

    List<String> onMachineOf(String name) {
        return names().stream()
                .filter(other -> machineOf(other).equals(machineOf(name)))
                .toList();
    }

    void start(String name) {
        SimNode machine = world.node(name).boot();
        running.remove(name);
        machine.inProcess(() -> {
            Node node = operator.start(settings.get(name), machine, releases.levelFor(name));
            running.put(name, node);
            if (node.ports().isPresent()) {
                gateways.put(name, new Gateway(machine, node));
            }
        });
    }

    List<Gateway> gateways() {
        return gateways.values().stream().filter(Gateway::alive).toList();
    }

    @Nullable
    Gateway gatewayAt(String name) {
        Gateway gateway = gateways.get(name);
        return gateway != null && gateway.listens() ? gateway : null;
    }

    /** Starts a Java client. The options are made from the addresses of the first few gateways. */
    StarlingClient connect(Function<List<String>, ClientOptions> options) {
        List<String> given = settings.values().stream()
                .filter(NodeSettings::gateway)
                .limit(3)
                .map(NodeSettings::api)
                .toList();
        given.forEach(address -> knownToClients.add(address.replace(PORT, "")));
        return WorldLoop.connect(
                options.apply(given), world, address -> new SimChannel(this, address.replace(PORT, "")));
    }

    /** Cuts these nodes off from the others and from the Java clients. */
    void cutOff(List<String> side) {
        world.network().isolate(side);
        for (String inside : side) {
            world.network().cut(inside, CLIENTS);
            world.network().cut(CLIENTS, inside);
        }
    }

    /** The gateways that must serve. */
    List<Gateway> servingGateways() {
        return gateways().stream()
                .filter(gateway -> gateway.listens() && !isUnlisted(gateway))
                .toList();
    }

    /** Whether the status of a large cluster points clients away from the gateway. */
    boolean isUnlisted(Gateway gateway) {
        return large
                && status.getNodesList().stream()
                        .anyMatch(node -> node.getName().equals(gateway.machine.name()) && node.getStandby());
    }

    Optional<Gateway> anyGateway() {
        List<Gateway> alive = gateways().stream().filter(Gateway::listens).toList();
        return alive.isEmpty() ? Optional.empty() : Optional.of(alive.get(random.nextInt(alive.size())));
    }

    /** Where a caller of this node ends up. One that stands by passes its callers on, as long as it finds a gateway. */
    Gateway behind(Gateway called) {
        List<String> apis = called.ports.admin().duty().gateways();
        List<Gateway> listed = settings.values().stream()
                .filter(node -> apis.contains(node.api()))
                .flatMap(node -> Optional.ofNullable(gatewayAt(node.name())).stream())
                .toList();
        return listed.isEmpty() ? called : listed.get(random.nextInt(listed.size()));
    }

    /** The newest status that has come back. */
    ClusterStatus status() {
        return status;
    }

    void askStatus() {
        status = ClusterStatus.getDefaultInstance();
        onAnyNode(node -> node.admin().status(keepStatus()));
    }

    void drain(DrainRequest.Builder change) {
        DrainRequest request = change.build();
        noteDrain(request);
        onAnyNode(node -> node.admin().drain(request, keepStatus(() -> noteReply(request))));
    }

    /** Asks through this node, if it is up. */
    void drainAt(String name, DrainRequest request) {
        noteDrain(request);
        onNode(name, node -> node.admin().drain(request, keepStatus()));
    }

    private void noteDrain(DrainRequest request) {
        if (!request.getBrief() && !request.getUndo()) {
            everDrained.add(request.getNode());
        }
    }

    /** As at the public port, an obstacle in the reply is a refusal. */
    private void noteReply(DrainRequest request) {
        if (!request.getBrief() && !request.getUndo()) {
            status.getNodesList().stream()
                    .filter(node -> node.getName().equals(request.getNode()))
                    .filter(node -> node.getDrainObstacle().isEmpty())
                    .forEach(node -> acceptedDrains.add(node.getName()));
        }
    }

    /** Whether the status shows every node, and every shard with all its copies. */
    boolean isWhole() {
        long copies = Math.min(3, settings.size());
        // Two nodes cannot keep three copies, and a node that was silent rests for a while with no harm done.
        return status.getProblemsList().stream()
                        .allMatch(problem -> problem.contains("up-to-date copies")
                                || problem.contains("gets no work")
                                || (problem.startsWith("Snapshot time") && isClockGapTrue())
                                || (problem.contains("another zone") && zonesInUse() < 3)
                                || (problem.contains("another machine") && hasDrainedMachinesTo(2))
                                || (problem.contains("share a machine") && hasDrainedMachinesTo(1)))
                && status.getNodesCount() == settings.size()
                && status.getShardsList().stream().allMatch(shard -> shard.getCopies() >= copies);
    }

    /** Nothing mends a clock that has jumped, so the status goes on naming the gap. The voters' middle clock must show it. */
    private boolean isClockGapTrue() {
        long claimed = status.getSnapshot() - status.getClockGapMicros();
        long[] clocks = status.getNodesList().stream()
                .filter(NodeStatus::getVoter)
                .mapToLong(voter -> world.node(voter.getName()).wallMicros())
                .sorted()
                .toArray();
        // An even number of clocks has two in the middle, and no majority speaks against any time between them.
        return claimed > clocks[(clocks.length - 1) / 2] - 1_000_000 && claimed < clocks[clocks.length / 2] + 1_000_000;
    }

    /** Whether drains have taken whole machines out, and left so many or fewer. */
    private boolean hasDrainedMachinesTo(int most) {
        long left = machinesOf(inService());
        return left <= most && left < machinesOf(names());
    }

    private long zonesInUse() {
        return status.getNodesList().stream()
                .filter(node -> !node.getDraining())
                .map(NodeStatus::getZone)
                .distinct()
                .count();
    }

    /** Whether each shard's copies, and the votes, are on as many machines as they can be, up to three. */
    boolean isSpread() {
        if (status.getNodesCount() != settings.size()) {
            return false;
        }
        long machines = Math.min(3, machinesOf(inService()));
        List<String> voters = status.getNodesList().stream()
                .filter(NodeStatus::getVoter)
                .map(NodeStatus::getName)
                .toList();
        return machinesOf(voters) >= machines
                && status.getShardsList().stream().allMatch(shard -> machinesOf(shard.getReplicasList()) >= machines);
    }

    /** Whether no node that is called drained has a vote or a copy. */
    boolean areDrainedEmpty() {
        return status.getNodesCount() == settings.size()
                && status.getNodesList().stream()
                        .filter(NodeStatus::getDrained)
                        .noneMatch(node -> node.getVoter()
                                || status.getShardsList().stream()
                                        .anyMatch(
                                                shard -> shard.getReplicasList().contains(node.getName())));
    }

    boolean isAloneOnOneOfTwoMachines(String name) {
        List<String> others =
                inService().stream().filter(node -> !node.equals(name)).toList();
        return machinesOf(inService()) == 2 && machinesOf(others) == 1;
    }

    /** All but the nodes that are draining, which will keep neither copies nor votes. */
    private List<String> inService() {
        return status.getNodesList().stream()
                .filter(node -> !node.getDraining())
                .map(NodeStatus::getName)
                .toList();
    }

    private long machinesOf(List<String> nodes) {
        return nodes.stream().map(this::machineOf).distinct().count();
    }

    private void onAnyNode(Consumer<Node> call) {
        List<String> up =
                running.keySet().stream().filter(name -> world.node(name).up()).toList();
        if (!up.isEmpty()) {
            onNode(up.get(random.nextInt(up.size())), call);
        }
    }

    private void onNode(String name, Consumer<Node> call) {
        Node node = running.get(name);
        if (node != null && world.node(name).up()) {
            world.node(name).inProcess(() -> call.accept(node));
        }
    }

    private Reply<ClusterStatus> keepStatus() {
        return keepStatus(() -> {});
    }

    private Reply<ClusterStatus> keepStatus(Runnable then) {
        return new Reply<>() {
            @Override
            public void done(ClusterStatus value) {
                status = value;
                then.run();
            }

            @Override
            public void unavailable(String reason) {
                status = ClusterStatus.newBuilder().addProblems(reason).build();
            }
        };
    }
}
