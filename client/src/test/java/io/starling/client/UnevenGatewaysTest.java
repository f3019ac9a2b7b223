package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.Write;
import io.starling.client.internal.transport.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The given addresses differ in their cluster, their tokens or their room. */
class UnevenGatewaysTest extends TwoGateways {
    private static final Write CAR = Writes.update("car", 1, 13.4, 52.5).build();
    private static final Query AREA = Queries.circle(13.4, 52.5, 100).build();
    private static final Query NEAREST = Queries.nearest(13.4, 52.5, 5).build();

    @Test
    void leavesAStrangerThatWasTheOnlyOneToAnswerAtTheStart() {
        first.down = true;
        second.status = ScriptedGateway.cluster("stranger", second.node());
        StarlingClient client = connect(options(first, second).timeout(Duration.ofSeconds(30)));
        time.await(client.write(CAR));

        first.down = false;
        time.advance(10_000);

        assertThat(time.await(client.write(CAR)).outcome()).isEqualTo(Outcome.REFUSED);
        second.status = first.status;
        time.advance(10_000);
        assertThat(time.await(client.write(CAR)).outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void withoutAnIdAStrangerAtOneOfTwoAddressesLooksLikeItsOwnCluster() {
        first.down = true;
        second.status = ScriptedGateway.cluster("stranger", second.node());
        StarlingClient client = connect(options(first, second).timeout(Duration.ofSeconds(30)));

        assertThat(time.await(client.write(CAR)).outcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void writesNothingToAStrangerAtOneOfThreeAddresses() {
        try (var third = ScriptedGateway.inProcess()) {
            both.forEach(gateway -> gateway.down = true);
            third.status = ScriptedGateway.cluster("stranger", third.node());
            StarlingClient client = connect(options(first, second, third).timeout(Duration.ofSeconds(30)));

            assertThat(time.await(client.write(CAR)).outcome()).isEqualTo(Outcome.REFUSED);
        }
    }

    @Test
    void withAnIdItNeedsOnlyOneOfItsOwnNodes() {
        first.down = true;
        second.status = ScriptedGateway.cluster("stranger", second.node());
        StarlingClient client =
                connect(options(first, second).timeout(Duration.ofSeconds(30)).clusterId(" 00C\n"));

        assertThat(time.await(client.write(CAR)).outcome()).isEqualTo(Outcome.REFUSED);
        first.down = false;
        assertThat(time.await(client.write(CAR)).outcome()).isEqualTo(Outcome.APPLIED);
        assertThat(second.openStreamsFor).isEmpty();
    }

    @Test
    void doesNothingWhileTheAddressesAreOfDifferentClusters() {
        second.status = ScriptedGateway.cluster("stranger", second.node());
        StarlingClient client = connect(options(first, second).timeout(Duration.ofSeconds(30)));
        var status = client.status();
        var write = client.write(CAR);

        assertThatThrownBy(() -> time.await(status)).hasMessageContaining("different clusters");
        assertThat(time.await(write).outcome()).isEqualTo(Outcome.REFUSED);

        second.status = first.status;
        time.advance(2000);
        assertThat(time.await(client.write(CAR)).outcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void endsItsOpenStreamsWhenALateAddressNamesAnotherCluster() {
        first.status = ScriptedGateway.cluster("stranger", first.node());
        second.down = true;
        StarlingClient client = connect(options(first, second));
        time.await(client.write(CAR));
        time.await(client.query(NEAREST));
        client.watch("zone", AREA, (query, changes) -> {});
        time.advance(100);
        assertThat(first.openStreamsFor).hasSize(3);

        second.down = false;
        time.advance(2000);

        assertThat(both).allMatch(gateway -> gateway.openStreamsFor.isEmpty());
    }

    @Test
    void beginsNoExportAtAnAddressThatHasNotAnswered() {
        first.silent = true;

        connect(options(first).clusterId("c")).export();
        time.advance(1000);

        assertThat(first.exportCalls).hasValue(0);
    }

    @Test
    void startsWithoutAnAddressThatIsSilent() {
        second.silent = true;

        assertThat(time.await(connect(options(first, second)).write(CAR)).outcome())
                .isEqualTo(Outcome.APPLIED);
        assertThat(time.nanos()).isLessThan(700 * Loop.MILLI);
    }

    @ParameterizedTest(name = "the first answer comes after {0} ms")
    @ValueSource(ints = {800, 1500})
    void aFirstBurstWaitsUntilTheClusterIsKnown(int millis) {
        both.forEach(gateway -> gateway.silent = true);
        first.status = ScriptedGateway.cluster("c", first.node());
        StarlingClient client = connect(options(first, second));
        var answers = Stream.generate(() -> client.query(NEAREST)).limit(8000).toList();

        time.advance(millis);
        first.silent = false;
        first.unansweredStatus.forEach(Runnable::run);

        answers.forEach(time::await);
        assertThat(first.callsForAnotherCluster).hasValue(0);
    }

    @Test
    void aCallFailsInTimeAndWithTheCauseWhileNoAddressAnswers() {
        first.close();
        second.silent = true;

        var answer =
                connect(options(first, second).timeout(Duration.ofMillis(300))).query(NEAREST);

        assertThatThrownBy(() -> time.await(answer)).hasMessageContaining(first.address);
        assertThat(time.nanos()).isLessThan(400 * Loop.MILLI);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void goesRoundAGatewayThatDoesNotKnowItsTokenYet(int late) {
        both.get(late).requiredToken = "old";

        // Each client ranks the gateways by chance.
        for (int clients = 0; clients < 20; clients++) {
            StarlingClient client = connect(options(first, second).pinned(true).token("new"));
            var calls = List.of(
                    client.status(),
                    client.write(CAR)
                            .thenAccept(result -> assertThat(result.isApplied()).isTrue()));
            calls.forEach(time::await);
        }
    }

    @Test
    void asksAnotherGatewayWhenOneHasNoRoomForTheAnswer() {
        var attempts = new AtomicInteger();
        both.forEach(gateway -> gateway.onQuery = answers -> {
            if (attempts.getAndIncrement() == 0) {
                answers.onError(Status.RESOURCE_EXHAUSTED
                        .withDescription("this node is at its limit of 9 bytes of buffers for callers")
                        .asException());
            } else {
                answers.onNext(Answer.newBuilder().setSnapshot(7).build());
                answers.onCompleted();
            }
        });

        assertThat(time.await(connect(options(first, second)).query(AREA)).getSnapshot())
                .isEqualTo(7);
    }
}
