package io.starling.cluster.simulation;

import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Cluster.Gateway;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.cluster.wire.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An operator who changes fences, and a few vehicles that send up to five fixes at once. Each repeats a request until it has
 * an outcome, and only then makes the next. So the outcomes tell the snapshot and the order of every change.
 */
final class FenceWriters {
    static final List<String> IDS =
            IntStream.range(0, 8).mapToObj(i -> "bus-" + i).toList();
    /** A fence's channel is its name's first letter. */
    static final List<String> FENCES = List.of("a1", "a2", "a3", "b1", "b2");

    private static final String OPERATOR = "the operator";
    private static final long TIMEOUT_NANOS = World.millis(700);

    private final Cluster cluster;
    private final History history;
    private final SplittableRandom random;
    private final FenceInputs inputs;
    private final Map<String, Request> open = new TreeMap<>();
    private final Map<Long, List<FenceOp>> changes = new HashMap<>();
    private final Map<Long, List<Write>> writes = new HashMap<>();

    /** An attempt tells the snapshot that applied the request, or 0 if it must be repeated. */
    private static final class Request {
        final BiConsumer<Gateway, LongConsumer> attempt;
        final LongConsumer onApplied;
        long dueNanos;
        long snapshot;

        Request(BiConsumer<Gateway, LongConsumer> attempt, LongConsumer onApplied) {
            this.attempt = attempt;
            this.onApplied = onApplied;
        }
    }

    FenceWriters(Cluster cluster, History history, FieldInputs fields) {
        this.cluster = cluster;
        this.history = history;
        random = cluster.world.random().split();
        inputs = new FenceInputs(random, true);
        inputs.fields = fields;
    }

    void write() {
        if (random.nextInt(changes.size() < FENCES.size() ? 2 : 6) == 0) {
            open.computeIfAbsent(OPERATOR, unused -> change(FENCES.get(random.nextInt(FENCES.size()))));
        } else {
            open.computeIfAbsent(IDS.get(random.nextInt(IDS.size())), this::report);
        }
    }

    /** Sends what waits for an attempt. */
    void retry() {
        new TreeMap<>(open).forEach((sender, request) -> {
            if (request.dueNanos <= cluster.world.nanos()) {
                request.dueNanos = cluster.world.nanos() + TIMEOUT_NANOS;
                cluster.anyGateway()
                        .map(cluster::behind)
                        .ifPresent(gateway -> gateway.call(
                                () -> request.attempt.accept(gateway, snapshot -> onReply(sender, request, snapshot))));
            }
        });
    }

    boolean done() {
        return open.isEmpty();
    }

    /** The events of its vehicles up to this snapshot. */
    List<FenceEvent> expected(long through) {
        var oracle = new FenceOracle();
        for (Step step : history.steps.through(through)) {
            oracle.step(step);
            oracle.change(changes.getOrDefault(step.getSnapshot(), List.of()));
            writes.getOrDefault(step.getSnapshot(), List.of()).forEach(oracle::apply);
        }
        return oracle.events;
    }

    @Override
    public String toString() {
        return "no outcome for " + open.keySet();
    }

    private void onReply(String sender, Request request, long snapshot) {
        history.saw(snapshot);
        if (snapshot == 0) {
            request.dueNanos = 0;
        } else if (open.remove(sender, request)) {
            request.snapshot = snapshot;
            request.onApplied.accept(snapshot);
        } else if (request.snapshot != snapshot) {
            throw new Violation(
                    Promise.DURABLE, "a request of " + sender + " applied at " + request.snapshot + " and " + snapshot);
        }
    }

    private Request change(String name) {
        FenceOp op = inputs.change(name, name.substring(0, 1));
        return new Request(
                (gateway, then) -> gateway.in(history.space)
                        .fences()
                        .change(
                                List.of(op),
                                results -> then.accept(
                                        holds(results.get(0).getOutcome())
                                                ? results.get(0).getSnapshot()
                                                : 0)),
                snapshot -> changes.put(snapshot, List.of(op)));
    }

    /** One object's writes in a request apply together, so the last one's outcome stands for all. */
    private Request report(String id) {
        List<Write> own = Stream.generate(() -> inputs.write(id, history.newestSnapshot()))
                .limit(random.nextInt(1, 6))
                .toList();
        WriteRequest request = WriteRequest.newBuilder().addAllWrites(own).build();
        int last = own.size() - 1;
        return new Request(
                (gateway, then) -> gateway.in(history.space)
                        .writes()
                        .write(
                                request,
                                new Arrival(gateway.in(history.space).writes().nanos(), Arrival.Kind.BULK),
                                reply -> then.accept(holds(reply.getOutcomes(last)) ? reply.getSnapshots(last) : 0)),
                snapshot -> {
                    writes.computeIfAbsent(snapshot, unused -> new ArrayList<>())
                            .addAll(own);
                    own.forEach(
                            write -> history.settled(new Timeline.Event(write, snapshot, true), cluster.world.nanos()));
                    history.acknowledged(snapshot);
                });
    }

    private static boolean holds(Outcome outcome) {
        return outcome == Outcome.APPLIED || outcome == Outcome.DUPLICATE;
    }
}
