package io.starling.cluster.simulation;

import io.starling.api.v1.Answer;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Query;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Cluster.Gateway;
import io.starling.cluster.simulation.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Clients that ask once: queries, gets and exports. */
final class Readers {
    private final World world;
    private final Inputs inputs;
    private final History history;
    private final List<Gateway> awaited = new ArrayList<>();
    private String lastRefusal = "";

    Readers(World world, Inputs inputs, History history) {
        this.world = world;
        this.inputs = inputs;
        this.history = history;
    }

    void query(Gateway gateway, Query query, Runnable onAnswer) {
        gateway.call(() -> {
            long least = history.newestSnapshot();
            long askedNanos = world.nanos();
            String what = "a query at " + gateway.machine.name();
            gateway.in(history.space).queries().query(query, await(gateway, parts -> {
                check(gateway, what, query, parts.decoded(), least, askedNanos);
                onAnswer.run();
            }));
        });
    }

    void queryAll(Gateway gateway, List<Query> queries, Runnable onAnswers) {
        gateway.call(() -> {
            long least = history.newestSnapshot();
            long askedNanos = world.nanos();
            String what = "a batch at " + gateway.machine.name();
            gateway.in(history.space).queries().queryAll(queries, await(gateway, all -> {
                List<Answer> answers = all.stream().map(Answers::decoded).toList();
                for (int i = 0; i < queries.size(); i++) {
                    if (answers.get(i).getSnapshot() != answers.get(0).getSnapshot()) {
                        throw new Violation(Promise.EXACT, what + " has several snapshots");
                    }
                    check(gateway, what, queries.get(i), answers.get(i), least, askedNanos);
                }
                onAnswers.run();
            }));
        });
    }

    private void check(Gateway gateway, String what, Query query, Answer answer, long least, long askedNanos) {
        history.requireAtLeast(what, answer.getSnapshot(), least);
        if (!answer.getStale()) {
            history.calledFresh(
                    what,
                    gateway.machine.name(),
                    answer.getSnapshot(),
                    askedNanos,
                    List.of(Oracle.Shown.of(query, answer)));
        }
        history.answered(oracle -> oracle.checkAnswer(what, query, answer));
    }

    void get(Gateway gateway, String id) {
        gateway.call(() -> {
            long least = history.newestSnapshot();
            gateway.in(history.space).writes().get(id, await(gateway, reply -> {
                history.requireAtLeast("a get", reply.getSnapshot(), least);
                StoredObject object = reply.hasObject() ? reply.getObject() : null;
                history.answered(oracle -> oracle.checkObject("a get", id, reply.getSnapshot(), object));
            }));
        });
    }

    void export(Gateway gateway, Runnable onWhole) {
        gateway.call(() -> {
            long least = history.newestSnapshot();
            nextPart(gateway, gateway.in(history.space).writes().export(), new HashMap<>(), least, onWhole);
        });
    }

    private void nextPart(
            Gateway gateway, WritePort.Export export, Map<String, StoredObject> got, long least, Runnable onWhole) {
        Consumer<ExportPart> onPart = part -> {
            history.requireAtLeast("an export", part.getSnapshot(), least);
            for (StoredObject object : part.getObjectsList()) {
                if (got.put(object.getId(), object) != null) {
                    throw new Violation(Promise.EXACT, "an export doubled " + object.getId());
                }
            }
            if (part.getObjectsCount() > 0) {
                gateway.call(() -> nextPart(gateway, export, got, part.getSnapshot(), onWhole));
                return;
            }
            gateway.call(export::close);
            history.answered(oracle ->
                    inputs.ids.forEach(id -> oracle.checkObject("an export", id, part.getSnapshot(), got.get(id))));
            onWhole.run();
        };
        export.next(await(gateway, onPart, () -> gateway.call(export::close)));
    }

    /** Whether every gateway that still runs has replied. */
    boolean done() {
        return awaited.stream().noneMatch(Gateway::alive);
    }

    @Override
    public String toString() {
        return awaited.stream().filter(Gateway::alive).count() + " reads without a reply, last refusal: " + lastRefusal;
    }

    private <T> Reply<T> await(Gateway gateway, Consumer<T> onValue) {
        return await(gateway, onValue, () -> {});
    }

    private <T> Reply<T> await(Gateway gateway, Consumer<T> onValue, Runnable onRefusal) {
        awaited.add(gateway);
        long askedNanos = world.nanos();
        return new Reply<>() {
            private boolean replied;

            @Override
            public void done(T value) {
                once();
                gateway.served("an answer to a read", askedNanos);
                onValue.accept(value);
            }

            @Override
            public void unavailable(String reason) {
                once();
                lastRefusal = reason;
                onRefusal.run();
            }

            private void once() {
                if (replied) {
                    throw new Violation(Promise.CONTRACT, "a read got a second reply");
                }
                replied = true;
                awaited.remove(gateway);
            }
        };
    }
}
