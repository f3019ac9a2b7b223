package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.grpc.MethodDescriptor;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Space;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.client.Queries;
import io.starling.client.Writes;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Many callers make one heavy call at once, and a third of them hang up. It uses no clock: a turn's work is counted in the bytes that
 * it allocates, which misses a loop that allocates nothing. {@code benchmarks/every-route} is the timed form, on real processes.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EveryRouteTest {
    private static final long MOST_BYTES_IN_A_TURN = 40 << 20;
    private static final long MOST_KEPT_BYTES = 8 << 20;

    private final Disaster cluster = new Disaster(1, 3);
    private final Ports gateway = cluster.nodes.ports("a");
    private final Map<Address, Long> mostBytes = new HashMap<>();
    private long seq;

    @BeforeAll
    void fill() {
        var loader = new HeavyCalls.Caller();
        for (int space = 0; space < HeavyCalls.SPACES; space++) {
            gateway.spaces()
                    .put(Space.newBuilder().setName("space-" + space).build(), loader.reply(), Assertions::fail);
        }
        gateway.spaces().put(Space.newBuilder().setName("bystander").build(), loader.reply(), Assertions::fail);
        gateway.fences()
                .change(
                        HeavyCalls.puts(),
                        results -> assertThat(results).allMatch(each -> each.getOutcome() == Outcome.APPLIED));
        cluster.world.runFor(millis(2_000));
        gateway.writes()
                .write(
                        HeavyCalls.reports(),
                        reply -> assertThat(reply.getOutcomesList()).containsOnly(Outcome.APPLIED));
        cluster.world.runFor(millis(3_000));

        var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        cluster.world.aroundTurn = (actor, turn) -> {
            long before = thread.getCurrentThreadAllocatedBytes();
            turn.run();
            mostBytes.merge(actor, thread.getCurrentThreadAllocatedBytes() - before, Math::max);
        };
    }

    @Test
    void everyRouteThatTheApiDescribesHasItsCall() throws IOException {
        Stream<String> operations = Pattern.compile("operationId: (\\w+)")
                .matcher(Files.readString(Path.of("../../docs/openapi.yaml")))
                .results()
                .map(found -> found.group(1));
        Stream<String> methods =
                StarlingGrpc.getServiceDescriptor().getMethods().stream().map(MethodDescriptor::getBareMethodName);

        assertThat(Stream.concat(
                        HeavyCalls.LIGHT.stream(),
                        HeavyCalls.all().stream()
                                .flatMap(way -> Arrays.stream(way.routes().split(" ")))))
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(operations, methods).toList());
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("io.starling.cluster.node.HeavyCalls#all")
    void turnsStayShortTheBystanderIsServedAndTheChargesComeBack(HeavyCalls.Way way) {
        List<Long> chargedBefore = charged();
        mostBytes.clear();
        var watcher = new HeavyCalls.Caller();
        if (!way.standing().isEmpty()) {
            watcher.watch(gateway, way.standing());
            cluster.world.runFor(millis(1_000));
        }
        List<HeavyCalls.Caller> callers =
                Stream.generate(HeavyCalls.Caller::new).limit(way.callers()).toList();
        callers.forEach(caller -> way.call().make(gateway, caller));
        serveBystander();
        List<HeavyCalls.Caller> staying = callers.subList(callers.size() / 3, callers.size());
        callers.subList(0, callers.size() / 3).forEach(HeavyCalls.Caller::hangUp);
        for (int round = 0;
                round < 100 && (round < 5 || !staying.stream().allMatch(HeavyCalls.Caller::hasHeard));
                round++) {
            serveBystander();
        }
        assertThat(staying).as("callers with an answer or a refusal").allMatch(HeavyCalls.Caller::hasHeard);
        staying.forEach(HeavyCalls.Caller::hangUp);
        watcher.hangUp();
        cluster.world.runFor(millis(1_000));

        assertThat(mostBytes)
                .allSatisfy((actor, bytes) -> assertThat(bytes).as("%s", actor).isLessThan(MOST_BYTES_IN_A_TURN));
        assertThat(charged())
                .zipSatisfy(
                        chargedBefore, (now, before) -> assertThat(now - before).isLessThan(MOST_KEPT_BYTES));
    }

    private List<Long> charged() {
        return cluster.names.stream()
                .map(node -> cluster.world.node(node).room().usedBytes())
                .toList();
    }

    /** Its write must apply, and show in a fresh answer. */
    private void serveBystander() {
        Ports own = gateway.spaces().find("bystander").orElseThrow();
        List<WriteReply> replies = new ArrayList<>();
        own.writes()
                .write(
                        WriteRequest.newBuilder()
                                .addWrites(Writes.update("car", ++seq, 1, 1))
                                .build(),
                        replies::add);
        assertThat(cluster.world.runUntil(() -> !replies.isEmpty(), millis(500)))
                .isTrue();
        assertThat(replies.get(0).getOutcomesList()).as("%s", replies).containsExactly(Outcome.APPLIED);

        List<Answers> answers = new ArrayList<>();
        own.queries().query(Queries.ids("car").build(), Reply.of(answers::add, Assertions::fail));
        assertThat(cluster.world.runUntil(() -> !answers.isEmpty(), millis(500)))
                .isTrue();
        assertThat(answers.get(0).decoded())
                .matches(answer -> !answer.getStale() && answer.getMembers(0).getSeq() == seq);
    }
}
