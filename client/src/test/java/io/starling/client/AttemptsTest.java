package io.starling.client;

import static io.starling.client.ScriptedGateway.reply;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteRequest;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.writes.ClusterClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What each attempt at a write carries, and what their replies add up to. */
class AttemptsTest extends TwoGateways {
    private static final Write CAR = Writes.update("car", 1, 13.4, 52.5).build();

    private final List<WriteRequest> requests = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "9 5, UNKNOWN, 9",
        "5 REFUSED 9, UNKNOWN, 9",
        "lost 9, UNKNOWN, 0",
        "9 UNKNOWN 9, UNKNOWN, 0",
        "9 SUPERSEDED, SUPERSEDED, 0",
        "REFUSED, REFUSED, 0"
    })
    void untilIsTheLatestOfAllAttemptsAndOnlyIfEachHasOne(String replies, Outcome outcome, long until) {
        answer(replies);

        WriteResult result = time.await(client().write(CAR));

        assertThat(result.outcome()).isEqualTo(outcome);
        assertThat(result.until()).isEqualTo(until);
        assertThat(result.isApplied()).isFalse();
    }

    @Test
    void eachAttemptHasTheClustersTimeAndLongerToArrive() {
        first.clockMillis = () -> 70_000 + time.nanos() / Loop.MILLI;
        List<Long> arrivals = new ArrayList<>();
        answer("REFUSED REFUSED APPLIED");
        first.onWrite = first.onWrite.andThen((request, replies) -> arrivals.add(first.clockMillis.getAsLong()));

        time.await(client().write(CAR));

        assertThat(requests)
                .extracting(WriteRequest::getSent)
                .isEqualTo(arrivals)
                .doesNotHaveDuplicates();
        assertThat(requests)
                .extracting(request -> request.getDeadline() - request.getSent())
                .containsExactly(1000L, 2000L, 4000L);
    }

    @Test
    void aSlowReplyLeavesTheClockAloneAndOneThatContradictsItSetsIt() {
        var clock = new ClusterClock();
        clock.onReply(70_000, 0, 0);
        clock.onReply(70_100, 0, 900 * Loop.MILLI);
        assertThat(clock.millisAt(1000 * Loop.MILLI)).isEqualTo(71_000);

        clock.onReply(500, 1000 * Loop.MILLI, 1010 * Loop.MILLI);
        assertThat(clock.millisAt(1010 * Loop.MILLI)).isEqualTo(510);
    }

    @Test
    void tellsThatAReportHadExpired() {
        first.onWrite = (request, replies) -> replies.onNext(reply(request, Outcome.APPLIED).toBuilder()
                .addDetails(WriteDetail.newBuilder().setExpired(true))
                .build());

        assertThat(time.await(client().write(CAR)).expired()).isTrue();
    }

    @Test
    void aSpeedOrHeadingThatIsNoNumberIsLeftOut() {
        answer("APPLIED");
        var writes = new WriteBuffer();
        writes.update("car", 1, 13.4, 52.5).speed(Double.NaN).heading(90);
        writes.add(CAR.toBuilder().setSpeed(3).setHeading(Double.NaN).build());

        client().write(writes, results -> {});
        time.advance(100);

        assertThat(requests.get(0).getWritesList())
                .containsExactly(
                        CAR.toBuilder().setHeading(90).build(),
                        CAR.toBuilder().setSpeed(3).build());
    }

    private StarlingClient client() {
        return connect(options(first).pinned(true).retryFor(Duration.ofSeconds(3)));
    }

    /** A number is an unknown outcome with that until. After the script, all is refused. */
    private void answer(String script) {
        var steps = new ArrayDeque<>(List.of(script.split(" ", -1)));
        first.onWrite = (request, replies) -> {
            requests.add(request);
            String step = steps.isEmpty() ? "REFUSED" : steps.remove();
            if (step.equals("lost")) {
                replies.onError(Status.UNAVAILABLE.asException());
            } else if (Character.isDigit(step.charAt(0))) {
                replies.onNext(reply(request, Outcome.UNKNOWN).toBuilder()
                        .setUntil(Long.parseLong(step))
                        .build());
            } else {
                replies.onNext(reply(request, Outcome.valueOf(step)));
            }
        };
    }
}
