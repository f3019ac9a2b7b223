package io.starling.cluster.spaces;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceList;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.Watermark;
import io.starling.cluster.port.Ports;
import io.starling.model.FenceRules;
import io.starling.model.SourceRules;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every call that changes something is delivered again at random later times, and then changes nothing. */
class LateCallsTest extends ThreeNodes {
    private static final String SOURCE = "fixes";
    private static final String SPARE = "d";
    private static final int CALLS = 40;

    private final Random random = new Random(1);

    /** The calls have a request id, as from a balancer, and do not say what their sender saw. */
    private boolean byId;

    enum Subject {
        SPACES,
        SOURCES,
        DRAINS
    }

    @ParameterizedTest(name = "{0}, by request id: {1}")
    @CsvSource({"SPACES,false", "SPACES,true", "SOURCES,false", "SOURCES,true", "DRAINS,false", "DRAINS,true"})
    void noLateCopyChangesAnything(Subject subject, boolean byId) {
        this.byId = byId;
        nodes.start(SPARE, NODES);
        world.runFor(millis(5_000));
        List<Consumer<Ports>> sent = new ArrayList<>();
        Set<Object> states = new HashSet<>();
        while (sent.size() < CALLS) {
            Consumer<Ports> call = switch (subject) {
                case SPACES -> changeSpace();
                case SOURCES -> changeSource();
                case DRAINS -> changeDrain();
            };
            call.accept(any());
            sent.add(call);
            if (sent.size() == CALLS / 2) {
                restartAll();
            }
            Object before = state(subject);
            states.add(before);
            for (int copy = 0; copy < 3; copy++) {
                int late = random.nextInt(sent.size());
                sent.get(late).accept(any());
                assertThat(state(subject))
                        .as("call %d again after call %d", late + 1, sent.size())
                        .isEqualTo(before);
            }
        }
        assertThat(states).hasSizeGreaterThan(1);
    }

    @Test
    void aPutThatNeverArrivedDoesNotUndoTheDeleteAfterIt() {
        Space put = named("trial").setSeen(spaces().getVersion()).build();
        assertThat(delete("trial", 0)).isFalse();

        assertThat(nodes.<Space>ask(reply -> any().spaces().put(put, reply, Assertions::fail)))
                .isEmpty();
        assertThat(spaces().getSpacesList()).map(Space::getName).containsExactly("default");
    }

    @Test
    void aDrainThatWasRefusedStaysSoOnceItsObstacleIsGone() {
        var refused = DrainRequest.newBuilder().setNode("c").setRequestId("1");
        drain(any(), DrainRequest.newBuilder().setNode("b"));
        assertThat(drain(any(), refused.setSeen(status().getVersion()))
                        .getNodes(2)
                        .getDrainObstacle())
                .contains("Add a node");
        drain(any(), DrainRequest.newBuilder().setNode("b").setUndo(true));
        world.runFor(millis(5_000));

        assertThat(drain(any(), refused).getNodes(2).getDraining()).isFalse();
        assertThat(drain(any(), refused.setRequestId("2").setSeen(status().getVersion()))
                        .getNodes(2)
                        .getDraining())
                .isTrue();
    }

    @Test
    void callersWhoSawTheSameListSucceedIfTheyAgreeOrNameOtherSpaces() {
        long seen = spaces().getVersion();

        for (String name : List.of("one", "other", "one")) {
            assertThat(put(named(name).setMaxIds(7).setSeen(seen)).getMaxIds()).isEqualTo(7);
        }
        assertThat(spaces().getSpacesCount()).isEqualTo(3);
    }

    @Test
    void aSourceThatWasForgottenForRoomIsNotBroughtBack() {
        var register = word().setSnapshot(recall().getSnapshot());
        var bookmark = word().setSeen(recall().getSnapshot()).putBookmarks(0, "old");
        vouch(any(), register);
        vouch(any(), word().setSnapshot(recall().getSnapshot()).setEnd(true));
        for (int other = 0; other < SourceRules.SOURCES; other++) {
            vouch(any(), word().setSource("other" + other).putBookmarks(0, "1"));
        }
        restartAll();

        assertThat(vouch(any(), register).getError()).contains("too old");
        assertThat(vouch(any(), bookmark).getError()).contains("too old");
        assertThat(vouch(any(), register.setSnapshot(recall().getSnapshot())).getError())
                .isEmpty();
    }

    @Test
    void aForwarderThatWasForgottenForRoomIsNotBroughtBack() {
        long seen = nodes.ask(any().fences()::forwarders).orElseThrow().getSnapshot();
        var first = Forwarder.newBuilder()
                .setName("tolls")
                .setChannel("billing")
                .setVersion(1)
                .setSeen(seen)
                .build();
        assertThat(save(first.toBuilder())).isEqualTo(Outcome.APPLIED);
        save(first.toBuilder().setVersion(2).setRetired(true));
        for (int other = 0; other < FenceRules.FORWARDERS; other++) {
            save(first.toBuilder().setName("other" + other).setRetired(true));
        }
        restartAll();

        assertThat(save(first.toBuilder())).isEqualTo(Outcome.REFUSED);
    }

    private Outcome save(Forwarder.Builder forwarder) {
        return nodes.<FenceResult>ask(reply -> any().fences().save(forwarder.build(), reply::done))
                .orElseThrow()
                .getOutcome();
    }

    private Consumer<Ports> changeSpace() {
        String name = "fleet" + random.nextInt(2);
        long seen = seen(spaces().getVersion());
        if (random.nextInt(3) == 0) {
            var delete = DeleteSpaceRequest.newBuilder()
                    .setName(name)
                    .setSeen(seen)
                    .setRequestId(id())
                    .build();
            return ports -> nodes.<Boolean>ask(reply -> ports.spaces().delete(delete, reply));
        }
        Space put = named(name)
                .setMaxIds(random.nextInt(4))
                .setSeen(seen)
                .setRequestId(id())
                .build();
        return ports -> nodes.<Space>ask(reply -> ports.spaces().put(put, reply, Assertions::fail));
    }

    private Consumer<Ports> changeSource() {
        VouchReply read = recall();
        Watermark.Builder word = word();
        switch (random.nextInt(3)) {
            case 0 -> word.setSnapshot(read.getSnapshot());
            case 1 ->
                word.setSeen(read.getSnapshot()).setParts(2).putBookmarks(random.nextInt(2), "at " + random.nextInt(3));
            default -> word.setEnd(true).setSeen(seen(read.getSnapshot())).setRequestId(id());
        }
        // A gateway reads the snapshot of a retirement when that arrives.
        return ports -> vouch(ports, word.getEnd() ? word.setSnapshot(recall().getSnapshot()) : word);
    }

    private Consumer<Ports> changeDrain() {
        var drain = DrainRequest.newBuilder()
                .setNode(SPARE)
                .setUndo(random.nextBoolean())
                .setSeen(seen(status().getVersion()))
                .setRequestId(id());
        return ports -> drain(ports, drain);
    }

    private ClusterStatus drain(Ports ports, DrainRequest.Builder request) {
        return nodes.<ClusterStatus>ask(reply -> ports.admin().drain(request.build(), reply))
                .orElseThrow();
    }

    private ClusterStatus status() {
        return nodes.ask(any().admin()::status).orElseThrow();
    }

    private Object state(Subject subject) {
        return switch (subject) {
            case SPACES -> spaces().getSpacesList();
            case DRAINS ->
                status().getNodesList().stream().map(NodeStatus::getDraining).toList();
            case SOURCES -> recall().toBuilder().clearSnapshot().build();
        };
    }

    private void restartAll() {
        NODES.forEach(node -> world.node(node).powerLoss());
        world.runFor(millis(100));
        NODES.forEach(node -> nodes.start(node, NODES));
        awaitReady();
    }

    private long seen(long version) {
        return byId ? 0 : version;
    }

    private String id() {
        return byId ? "request " + random.nextLong() : "";
    }

    private SpaceList spaces() {
        return nodes.ask(any().spaces()::list).orElseThrow();
    }

    private static Watermark.Builder word() {
        return Watermark.newBuilder().setSource(SOURCE);
    }

    private VouchReply recall() {
        return vouch(any(), word().setRecall(true));
    }

    private Ports any() {
        return nodes.ports(NODES.get(random.nextInt(NODES.size())));
    }
}
