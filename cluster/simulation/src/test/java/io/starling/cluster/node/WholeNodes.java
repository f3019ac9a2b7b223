package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Retention;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Nodes with every role, each on a machine of its own, and calls that wait for their answers. */
public final class WholeNodes {
    public final World world;

    /** What the nodes get as {@code --cluster-id}, or 0. */
    long clusterId;

    private final Operator operator = new Operator();
    private final Map<String, Node> nodes = new HashMap<>();

    public WholeNodes() {
        this(5);
    }

    public WholeNodes(long seed) {
        world = new World(seed);
    }

    public void start(String name, List<String> seeds) {
        start(name, seeds, 1);
    }

    public void start(String name, List<String> seeds, int hosts) {
        start(name, seeds, hosts, Level.unstored());
    }

    public void start(String name, List<String> seeds, int hosts, Level level) {
        var settings = new NodeSettings(
                name,
                seeds,
                name + ":7000",
                name,
                "",
                hosts,
                EnumSet.allOf(NodeSettings.Role.class),
                clusterId,
                Retention.DEFAULT,
                false);
        nodes.put(name, operator.start(settings, world.node(name), level, () -> start(name, seeds, hosts, level)));
    }

    /** It has a public port, but neither votes nor keeps copies. */
    public void startWithoutRoles(String name, List<String> seeds) {
        var settings =
                new NodeSettings(name, seeds, name + ":7000", name, "", 1, EnumSet.noneOf(NodeSettings.Role.class));
        nodes.put(name, operator.start(settings, world.node(name).boot()));
    }

    public void startWithoutPort(String name, List<String> seeds) {
        var settings = new NodeSettings(name, seeds, "", name, "", 1, EnumSet.allOf(NodeSettings.Role.class));
        nodes.put(name, operator.start(settings, world.node(name).boot()));
    }

    public Ports ports(String node) {
        return nodes.get(node).ports().orElseThrow();
    }

    public Optional<ClusterStatus> status(String node) {
        return ask(ports(node).admin()::status);
    }

    /** Sends a report of the object "car". */
    public void send(String gateway, long seq, Arrival.Kind kind, Consumer<Outcome> then) {
        var request = WriteRequest.newBuilder()
                .addWrites(
                        Write.newBuilder().setId("car").setSeq(seq).setLon(13).setLat(52));
        var writes = ports(gateway).writes();
        writes.write(request.build(), new Arrival(writes.nanos(), kind), reply -> then.accept(reply.getOutcomes(0)));
    }

    public Outcome place(String gateway, long seq) {
        return await(then -> send(gateway, seq, Arrival.Kind.LIVE, then));
    }

    public Outcome write(String gateway, Write write) {
        var writes = ports(gateway).writes();
        return await(then -> writes.write(
                WriteRequest.newBuilder().addWrites(write).build(),
                new Arrival(writes.nanos(), Arrival.Kind.LIVE),
                reply -> then.accept(reply.getOutcomes(0))));
    }

    public <T> Optional<T> ask(Consumer<Reply<T>> call) {
        return await(then -> call.accept(new Reply<>() {
            @Override
            public void done(T answer) {
                then.accept(Optional.of(answer));
            }

            @Override
            public void unavailable(String reason) {
                then.accept(Optional.empty());
            }
        }));
    }

    private <T> T await(Consumer<Consumer<T>> call) {
        List<T> answers = new ArrayList<>();
        call.accept(answers::add);
        world.runUntil(() -> !answers.isEmpty(), millis(10_000));
        return answers.get(0);
    }
}
