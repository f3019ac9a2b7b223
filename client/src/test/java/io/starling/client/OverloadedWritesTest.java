package io.starling.client;

import static io.starling.client.ScriptedGateway.reply;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Callers write more than the gateways, or the client's own thread, can take. */
class OverloadedWritesTest extends TwoGateways {
    private final Queue<Runnable> owed = new ArrayDeque<>();
    private final List<WriteRequest> requests = new ArrayList<>();
    private int cars;
    private int answered;

    @Test
    void whatNoNextReportWouldMakeGoodIsNotGivenUp() {
        oweAllReplies();
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ZERO));
        List<Outcome> bare = new ArrayList<>();
        List<Outcome> others = new ArrayList<>();

        for (int call = 0; call < 500; call++) {
            WriteBuffer writes = reports(1000);
            writes.update("tagged-" + call, 1, 13, 52).tags(List.of("busy"));
            writes.add(Writes.remove("gone-" + call, 1).build());
            writes.add(Writes.claim("claimed-" + call, "taken", Queries.having("free"), "key"));
            client.write(writes, results -> {
                bare.add(results.outcome(0));
                others.addAll(List.of(results.outcome(1000), results.outcome(1001), results.outcome(1002)));
            });
            time.advance(10);
            if (call % 2 == 1) {
                answerAtLeast(1000);
            }
        }
        answerAll();

        assertThat(bare).filteredOn(Outcome.REFUSED::equals).hasSizeGreaterThan(150);
        assertThat(others).hasSize(1500).containsOnly(Outcome.APPLIED);
    }

    @Test
    void aThreadThatCannotKeepUpWithItsCallersSendsTheNewestWrites() {
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ZERO));
        List<Long> lastWaits = new ArrayList<>();
        Consumer<Integer> call = count -> {
            long calledNanos = time.nanos();
            client.write(reports(count), results -> {
                if (results.outcome(0) == Outcome.APPLIED && time.nanos() > 5_000 * Loop.MILLI) {
                    lastWaits.add((time.nanos() - calledNanos) / Loop.MILLI);
                }
            });
        };
        // Each request takes the thread 10 ms, in which the callers write twice as much.
        first.onWrite = (request, replies) -> {
            replies.onNext(granting(request));
            if (time.nanos() < 6_000 * Loop.MILLI && !isOffer(request)) {
                time.jump(10);
                call.accept(1000);
                call.accept(1000);
            }
        };

        call.accept(1000);
        time.advance(7000);

        assertThat(lastWaits).hasSizeGreaterThan(90).allMatch(millis -> millis < 1000);
    }

    @Test
    void nothingIsRepeatedOrNamedWhileAllGatewaysAreBehind() {
        StarlingClient client = connect(options(first, second));
        Loop gateways = time.make("gateways", new Settings());
        for (ScriptedGateway gateway : both) {
            gateway.creditMs = 250;
            gateway.onWrite = (request, replies) -> {
                requests.add(request);
                gateways.schedule(
                        (gateway.equals(first) ? 300 : 1500) * Loop.MILLI, () -> replies.onNext(granting(request)));
            };
        }

        for (int millis = 0; millis < 6000; millis += 20) {
            if (millis == 3000) {
                requests.clear();
            }
            client.write(reports(10), results -> {});
            time.advance(20);
        }

        assertThat(requests).noneMatch(OverloadedWritesTest::isOffer);
        assertThat(requests.stream().flatMap(request -> request.getWritesList().stream()))
                .map(Write::getId)
                .hasSize(1500)
                .doesNotHaveDuplicates();
        time.advance(5000);
    }

    private void oweAllReplies() {
        first.creditMs = 250;
        first.onWrite = (request, stream) -> {
            if (isOffer(request)) {
                stream.onNext(
                        WriteReply.newBuilder().setNumber(request.getNumber()).build());
            } else {
                owed.add(() -> {
                    answered += request.getWritesCount();
                    stream.onNext(granting(request));
                });
            }
        };
    }

    private void answerAtLeast(int writes) {
        for (int until = answered + writes; answered < until && !owed.isEmpty(); time.settle()) {
            owed.remove().run();
        }
    }

    private void answerAll() {
        for (time.advance(10); !owed.isEmpty(); time.advance(10)) {
            owed.remove().run();
        }
    }

    private WriteBuffer reports(int count) {
        var writes = new WriteBuffer();
        for (int i = 0; i < count; i++) {
            writes.update("car-" + cars++, 1, 13, 52);
        }
        return writes;
    }

    private static boolean isOffer(WriteRequest request) {
        return request.getWaitingMs() > 0 || request.getGivenUpMs() > 0;
    }

    private static WriteReply granting(WriteRequest request) {
        return reply(request, Outcome.APPLIED).toBuilder().setCreditMs(250).build();
    }
}
