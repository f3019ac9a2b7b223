package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Circle;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Member;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.ShardFate;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Level;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.sim.World;
import io.starling.cluster.state.Configuration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster with a fleet and fences, and what an operator and a client do when most of its nodes are lost. */
final class Disaster {
    static final int CARS = 400;

    final WholeNodes nodes;
    final World world;
    final List<String> names;
    final String formerId;

    /** By car, the snapshot of each report that was acknowledged. */
    final Map<String, NavigableMap<Long, Long>> seqsBySnapshot = new HashMap<>();

    private final Function<String, Level> levelOf;
    private long seq;

    Disaster(long seed, int size) {
        levelOf = node -> Level.unstored();
        nodes = new WholeNodes(seed);
        world = nodes.world;
        names = IntStream.range(0, size)
                .mapToObj(node -> Character.toString('a' + node))
                .toList();
        names.forEach(this::start);
        formerId = awaitWhole("a", size).getClusterId();
        world.expectStops(stop -> String.valueOf(stop.cause().getMessage()).contains("was recovered without it"));
    }

    /** On the folders that an earlier release left. No node runs yet. */
    Disaster(WholeNodes nodes, OldFolders folders) {
        this.nodes = nodes;
        world = nodes.world;
        names = folders.nodes();
        levelOf = node -> folders.levelOf(node, Level.ofThisRelease());
        formerId = "";
    }

    void start(String node) {
        nodes.start(node, names.subList(0, Math.min(3, names.size())), 1, levelOf.apply(node));
    }

    /** Adds a node to a sole survivor, which takes no write before. Any other cluster stays as it is. */
    void addSecondDisk(String survivor) {
        BooleanSupplier lacks = () -> nodes.status(survivor)
                .map(status -> status.getProblemsList().contains(Configuration.LACKS_SECOND_DISK))
                .orElse(true);
        if (lacks.getAsBoolean()) {
            nodes.start("spare", List.of(survivor), 1, levelOf.apply("spare"));
            for (int second = 0; lacks.getAsBoolean(); second++) {
                assertThat(second)
                        .as("seconds until the second node has its copies")
                        .isLessThan(60);
                world.runFor(millis(1_000));
            }
            world.runFor(millis(1_000));
        }
    }

    ClusterStatus awaitWhole(String through, int size) {
        for (int second = 0; second < 60; second++) {
            world.runFor(millis(1_000));
            Optional<ClusterStatus> status = nodes.status(through)
                    .filter(each -> each.getNodesCount() == size
                            && each.getUnsettled().isEmpty()
                            && each.getNodesList().stream().allMatch(NodeStatus::getCaughtUp));
            if (status.isPresent()) {
                return status.get();
            }
        }
        throw new AssertionError(
                "Not whole: " + nodes.status(through).map(each -> each.getUnsettled() + each.getProblemsList()));
    }

    /** All cars report from this longitude, without waiting for the outcomes. */
    void report(String gateway, double lon) {
        var request = WriteRequest.newBuilder();
        long own = ++seq;
        IntStream.range(0, CARS)
                .forEach(car -> request.addWritesBuilder()
                        .setId("car-" + car)
                        .setSeq(own)
                        .setLon(lon)
                        .setLat(50));
        nodes.ports(gateway).writes().write(request.build(), reply -> {
            for (int car = 0; car < CARS; car++) {
                if (reply.getOutcomes(car) == Outcome.APPLIED) {
                    seqsBySnapshot
                            .computeIfAbsent("car-" + car, id -> new TreeMap<>())
                            .merge(reply.getSnapshots(car), own, Math::max);
                }
            }
        });
    }

    void move(String gateway, double lon) {
        report(gateway, lon);
        world.runFor(millis(1_000));
        assertThat(seqs(gateway).values()).hasSize(CARS).containsOnly(seq);
    }

    List<Member> members(String gateway) {
        Query all = Query.newBuilder()
                .setCircle(Circle.newBuilder().setLon(10).setLat(50).setMeters(1e6))
                .build();
        List<Answer> answers = new ArrayList<>();
        nodes.ports(gateway).queries().query(all, new Reply<>() {
            @Override
            public void done(Answers parts) {
                answers.add(parts.decoded());
            }

            @Override
            public void unavailable(String reason) {
                throw new AssertionError(reason);
            }
        });
        world.runUntil(() -> !answers.isEmpty(), millis(10_000));
        return answers.get(0).getMembersList();
    }

    Map<String, Long> seqs(String gateway) {
        return members(gateway).stream().collect(Collectors.toMap(Member::getId, Member::getSeq));
    }

    void putFence(String gateway, String name, double lon) {
        change(
                gateway,
                FenceOp.newBuilder()
                        .setPut(Fence.newBuilder()
                                .setName(name)
                                .setVersion(1)
                                .setChannel("all")
                                .setCircle(Circle.newBuilder()
                                        .setLon(lon)
                                        .setLat(50)
                                        .setMeters(100))));
    }

    void change(String gateway, FenceOp.Builder op) {
        List<FenceResult> results = new ArrayList<>();
        nodes.ports(gateway).fences().change(List.of(op.build()), results::addAll);
        world.runFor(millis(1_000));
        assertThat(results).extracting(FenceResult::getOutcome).containsExactly(Outcome.APPLIED);
    }

    /** Counts the events after a cursor, by kind and fence. The last cursor goes to the consumer. */
    Map<String, Integer> events(String gateway, String after, Consumer<String> cursor) {
        return addEvents(new TreeMap<>(), gateway, after, batch -> cursor.accept(batch.cursor()));
    }

    private Map<String, Integer> addEvents(
            Map<String, Integer> counts, String gateway, String after, Consumer<FencePort.EventBatch> onBatch) {
        FencePort.Events events = nodes.ports(gateway)
                .fences()
                .events(EventsRequest.newBuilder()
                        .setChannel("all")
                        .setAfter(after)
                        .build());
        List<String> gone = new ArrayList<>();
        for (int batch = 0; batch < 30; batch++) {
            FencePort.EventBatch next = nodes.<FencePort.EventBatch>ask(
                            reply -> events.next(new FencePort.EventsReply(reply, why -> {
                                gone.add(why);
                                reply.unavailable(why);
                            })))
                    .orElseThrow(() -> new AssertionError("No events: " + gone));
            try {
                next.forEach((bytes, from, to, at) -> {
                    FenceEvent event = FenceEvent.parser().parseFrom(bytes, from, to - from);
                    counts.merge(event.getKind() + " " + event.getFence(), 1, Integer::sum);
                });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            onBatch.accept(next);
        }
        events.close();
        return counts;
    }

    Map<String, Integer> events(String gateway) {
        return events(gateway, "", cursor -> {});
    }

    /** A reader must hear that the recovery may have lost writes, if so, and then gets the events that are left. */
    Map<String, Integer> eventsLeftBy(RecoverReply recovery, String gateway) {
        if (recovery.getShardsList().stream().allMatch(fate -> fate.getLoss() == ShardFate.Loss.NONE)) {
            return events(gateway);
        }
        // Those from before the gap may come ahead of the word.
        Map<String, Integer> counts = new TreeMap<>();
        return addEvents(counts, gateway, cursorPastLoss(counts, gateway, ""), batch -> {});
    }

    /** The one that comes with the word that events after this one are lost. */
    String cursorPastLoss(String gateway, String after) {
        return cursorPastLoss(new TreeMap<>(), gateway, after);
    }

    private String cursorPastLoss(Map<String, Integer> counts, String gateway, String after) {
        List<Instant> reached = new ArrayList<>();
        Throwable gone = catchThrowable(() ->
                addEvents(counts, gateway, after, batch -> reached.add(Instant.ofEpochMilli(batch.progress() / 1000))));
        assertThat(gone).hasMessageContaining("on no member's disk");
        Instant endOfGap = Instant.parse(gone.getMessage().replaceAll(".* up to (\\S+) .*", "$1"));
        assertThat(reached).as("what came ahead of the word").allMatch(endOfGap::isAfter);
        return gone.getMessage().replaceAll(".* the cursor (\\S+) .*", "$1");
    }

    /** Exports all, and gives the write by which {@code restore} would put one object back. */
    Write backupOf(String gateway, String id) {
        WritePort.Export export = nodes.ports(gateway).writes().export();
        while (true) {
            ExportPart part = nodes.<ExportPart>ask(export::next).orElseThrow();
            for (StoredObject object : part.getObjectsList()) {
                if (object.getId().equals(id)) {
                    export.close();
                    return Write.newBuilder()
                            .setOp(Write.Op.RESTORE)
                            .setId(id)
                            .setStored(object.toBuilder()
                                    .setExported(part.getSnapshot())
                                    .setCluster(part.getCluster()))
                            .build();
                }
            }
        }
    }

    ClusterStatus drain(String through, DrainRequest.Builder request) {
        return nodes.<ClusterStatus>ask(reply -> nodes.ports(through).admin().drain(request.build(), reply))
                .orElseThrow();
    }

    /** All other nodes lose power. */
    void leaveOnly(String... survivors) {
        names.stream()
                .filter(node -> !List.of(survivors).contains(node))
                .forEach(node -> world.node(node).powerLoss());
    }

    RecoverReply look(String through) {
        return Operator.recover(world, () -> nodes.ports(through).admin(), "");
    }

    RecoverReply confirm(String through, String plan) {
        return Operator.recover(world, () -> nodes.ports(through).admin(), plan);
    }

    RecoverReply recover(String through) {
        RecoverReply done = confirm(through, look(through).getPlan());
        assertThat(done.getClusterId()).as(done.getRefusal()).isNotEmpty().isNotEqualTo(formerId);
        assertThat(awaitWhole(through, done.getSurvivorsCount()).getClusterId()).isEqualTo(done.getClusterId());
        return done;
    }
}
