package io.starling.cluster.manager;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Circle;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.RegionStatus;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Retention;
import io.starling.cluster.node.Node;
import io.starling.cluster.node.Operator;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Unready;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.model.ClusterId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Whole nodes in a simulated world, seen through their admin ports. The first three are seeds and gateways. */
final class TestCluster {
    final World world = new World(7);
    /** By node, for its next start. */
    final Map<Integer, Set<NodeSettings.Role>> roles = new TreeMap<>();

    private final Map<String, Node> nodes = new TreeMap<>();
    private final IntFunction<String> machineOf;
    private final IntFunction<String> zoneOf;
    private final List<String> seeds;
    int publicNodes;
    final Operator operator = new Operator();
    /** What the nodes are given at their next start. */
    long clusterId;

    boolean eager;

    IntUnaryOperator coresForHosts = hosts -> hosts > 1 ? 2 * hosts : 1;
    Supplier<Level> level = Level::unstored;

    private long seq;
    String lastRefusal = "";

    TestCluster(int size, IntFunction<String> machineOf, IntFunction<String> zoneOf) {
        this(size, machineOf, zoneOf, 3);
    }

    TestCluster(int size, IntFunction<String> machineOf, IntFunction<String> zoneOf, int publicNodes) {
        this.publicNodes = publicNodes;
        this.machineOf = machineOf;
        this.zoneOf = zoneOf;
        seeds = IntStream.range(0, Math.min(3, size))
                .mapToObj(TestCluster::name)
                .toList();
        IntStream.range(0, size).forEach(this::start);
        await(status -> status.getNodesCount() == size && status.getProblemsCount() == 0);
    }

    /** Starts no node. */
    TestCluster(List<String> seeds) {
        this(seeds, node -> "");
    }

    TestCluster(List<String> seeds, IntFunction<String> zoneOf) {
        this.seeds = seeds;
        publicNodes = 3;
        machineOf = TestCluster::name;
        this.zoneOf = zoneOf;
    }

    TestCluster(int size) {
        this(size, TestCluster::name, node -> "");
    }

    static String name(int node) {
        return "n" + node;
    }

    static List<String> ledgerNodes(ClusterStatus status) {
        return status.getShardsList().stream()
                .flatMap(shard -> shard.getReplicasList().stream())
                .distinct()
                .toList();
    }

    static long loadedNodes(ClusterStatus status) {
        return status.getRegionsList().stream()
                .filter(region -> region.getPhase().equals("serving") && region.getObjects() > 0)
                .map(RegionStatus::getOwner)
                .distinct()
                .count();
    }

    void start(int node) {
        start(node, 1);
    }

    /** Restarts the node there. */
    void moveToMachine(int node, String machine) {
        world.node(name(node)).crash();
        start(node, 1, machine);
    }

    void start(int node, int hosts) {
        start(node, hosts, machineOf.apply(node));
    }

    private void start(int node, int hosts, String machine) {
        world.node(name(node)).machineCores(coresForHosts.applyAsInt(hosts));
        var settings = new NodeSettings(
                name(node),
                seeds,
                node < publicNodes ? "api" + node : "",
                machine,
                zoneOf.apply(node),
                hosts,
                roles.getOrDefault(node, EnumSet.allOf(NodeSettings.Role.class)),
                clusterId,
                Retention.DEFAULT,
                eager);
        nodes.put(
                name(node),
                operator.start(settings, world.node(name(node)), level.get(), () -> start(node, hosts, machine)));
    }

    AdminPort admin(int node) {
        return nodes.get(name(node)).admin();
    }

    /** Empty if the node cannot say now, for the {@link #lastRefusal}. */
    Optional<InitReply> init(int node, String... replaced) {
        List<Optional<InitReply>> replies = new ArrayList<>();
        admin(node)
                .init(InitRequest.newBuilder().addAllReplace(List.of(replaced)).build(), new Reply<>() {
                    @Override
                    public void done(InitReply reply) {
                        replies.add(Optional.of(reply));
                    }

                    @Override
                    public void unavailable(String reason) {
                        lastRefusal = reason;
                        replies.add(Optional.empty());
                    }
                });
        world.runUntil(() -> !replies.isEmpty(), World.millis(20_000));
        return replies.get(0);
    }

    /** Places objects along a diagonal, through node 0, and returns the outcomes. */
    List<Outcome> place(int objects, double westLon) {
        return place(name(0), objects, westLon);
    }

    List<Outcome> place(String gateway, int objects, double westLon) {
        List<WriteReply> replies = send(gateway, objects, westLon);
        world.runUntil(() -> !replies.isEmpty(), World.millis(10_000));
        return replies.get(0).getOutcomesList();
    }

    /** Returns at once, with the list that will get the reply. */
    List<WriteReply> send(String gateway, int objects, double westLon) {
        var request = WriteRequest.newBuilder();
        seq++;
        for (int i = 0; i < objects; i++) {
            request.addWrites(Write.newBuilder()
                    .setId("o" + i)
                    .setSeq(seq)
                    .setLon(westLon + i * 1e-4)
                    .setLat(50 + i % 37 * 1e-4));
        }
        List<WriteReply> replies = new ArrayList<>();
        nodes.get(gateway).ports().orElseThrow().writes().write(request.build(), replies::add);
        return replies;
    }

    /** Returns the seq of each object within 1,000 km of the diagonal's start, asked through node 0. */
    List<Long> seqsNear(double lon) {
        Query query = Query.newBuilder()
                .setCircle(Circle.newBuilder().setLon(lon).setLat(50).setMeters(1e6))
                .build();
        return seqs(query);
    }

    List<Long> seqs(Query query) {
        List<Answer> answers = new ArrayList<>();
        nodes.get(name(0)).ports().orElseThrow().queries().query(query, new Reply<>() {
            @Override
            public void done(Answers parts) {
                answers.add(parts.decoded());
            }

            @Override
            public void unavailable(String reason) {
                throw new AssertionError(reason);
            }
        });
        world.runUntil(() -> !answers.isEmpty(), World.millis(10_000));
        List<Long> seqs = new ArrayList<>();
        answers.get(0).getMembersList().forEach(member -> seqs.add(member.getSeq()));
        return seqs;
    }

    /** Asks through node 0, and returns at once. */
    void askAndForget(Query query) {
        nodes.get(name(0)).ports().orElseThrow().queries().query(query, new Reply<>() {
            @Override
            public void done(Answers parts) {}

            @Override
            public void unavailable(String reason) {}
        });
    }

    /** Opens a stream with no queries, whose frames nobody reads. */
    void subscribe(int node) {
        nodes.get(name(node)).ports().orElseThrow().queries().open(new QueryPort.Subscriber() {
            @Override
            public void frame(ByteString frame) {}

            @Override
            public long backlogBytes() {
                return 0;
            }

            @Override
            public void ended(String reason) {}
        });
    }

    Optional<String> refusal(String node) {
        return nodes.get(node).ports().orElseThrow().queries().unready().map(Unready::reason);
    }

    Optional<ClusterStatus> drain(int node) {
        return ask(name(0), DrainRequest.newBuilder().setNode(name(node)).build());
    }

    Optional<ClusterStatus> undoDrain(int node) {
        return ask(
                name(0),
                DrainRequest.newBuilder().setNode(name(node)).setUndo(true).build());
    }

    /** Says goodbye, as a node does on SIGTERM. */
    void announceStop(int node) {
        ask(
                name(node),
                DrainRequest.newBuilder().setNode(name(node)).setBrief(true).build());
    }

    void upgrade(int to) {
        admin(0).upgrade(to, collectInto(new ArrayList<>()));
        await(status -> status.getLevel() == to);
    }

    /** Leaves the node the notes of a machine that was rolled back with its folder: only the id of that folder's cluster. */
    void rollNotesBack(int node) {
        SimNode machine = world.node(name(node));
        machine.notes.lose();
        machine.disk(Address.AGENT).list().stream()
                .filter(file -> file.startsWith("cluster-"))
                .forEach(file -> machine.notes.write(
                        "cluster-" + machine.notes.owner(), ClusterId.parse(file.substring("cluster-".length()))));
    }

    Optional<ClusterStatus> status(int node) {
        return ask(name(node), DrainRequest.getDefaultInstance());
    }

    /** Runs until node 0 gives a status that passes the test, for a minute at most. */
    ClusterStatus await(Predicate<ClusterStatus> test) {
        Optional<ClusterStatus> status = Optional.empty();
        for (long end = world.nanos() + World.millis(60_000); world.nanos() < end; world.runFor(World.millis(200))) {
            status = status(0);
            if (status.filter(test).isPresent()) {
                return status.get();
            }
        }
        throw new AssertionError("The cluster never got there: " + status);
    }

    Optional<ClusterStatus> ask(String node, DrainRequest request) {
        List<Optional<ClusterStatus>> answers = new ArrayList<>();
        nodes.get(node).admin().drain(request, collectInto(answers));
        world.runUntil(() -> !answers.isEmpty(), World.millis(10_000));
        return answers.get(0);
    }

    private Reply<ClusterStatus> collectInto(List<Optional<ClusterStatus>> answers) {
        return new Reply<>() {
            @Override
            public void done(ClusterStatus status) {
                answers.add(Optional.of(status));
            }

            @Override
            public void unavailable(String reason) {
                lastRefusal = reason;
                answers.add(Optional.empty());
            }
        };
    }
}
