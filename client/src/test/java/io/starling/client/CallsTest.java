package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallsTest extends TwoGateways {
    private static final Query QUERY = Queries.circle(13.4, 52.5, 200).build();

    @Test
    void findsAnotherGatewayAndJoinsTheParts() {
        answerWith(second, "a", "b");

        Answer answer = time.await(connect(options(first)).query(QUERY));

        assertThat(answer.getSnapshot()).isEqualTo(7);
        assertThat(answer.getMembersList()).extracting(Member::getId).containsExactly("a", "b");
    }

    @Test
    void dropsThePartsOfAnAttemptThatBrokeOffOrHung() {
        var attempts = new AtomicInteger();
        both.forEach(gateway -> gateway.onQuery = answers -> {
            int attempt = attempts.incrementAndGet();
            answers.onNext(part("attempt " + attempt));
            if (attempt == 1) {
                answers.onError(Status.UNAVAILABLE.asException());
            } else if (attempt > 2) {
                answers.onCompleted();
            }
        });

        assertThat(time.await(connect(options(first, second)).query(QUERY))).isEqualTo(part("attempt 3"));
    }

    @Test
    void doesNotRepeatABadQuery() {
        first.onQuery = answers -> answers.onError(
                Status.INVALID_ARGUMENT.withDescription("no radius").asException());

        var answer = connect(options(first).pinned(true)).query(QUERY);

        assertThatThrownBy(() -> time.await(answer))
                .cause()
                .hasMessage("no radius")
                .isInstanceOfSatisfying(
                        StarlingException.class, e -> assertThat(e.code()).isEqualTo(Status.Code.INVALID_ARGUMENT));
    }

    @Test
    void keepsToTheGivenAddressWhenTheAdvertisedOneLeadsToAnotherCluster() {
        first.status = ScriptedGateway.cluster("ours", second.node());
        second.status = ScriptedGateway.cluster("theirs", second.node());
        answerWith(first, "ours");
        answerWith(second, "theirs");
        StarlingClient client = connect(options(first));
        time.advanceUntil("the probe", () -> second.statusCalls.get() > 0);

        for (int i = 0; i < 20; i++) {
            assertThat(time.await(client.query(QUERY))).isEqualTo(part("ours"));
        }
    }

    @Test
    void aPinnedClientCallsNoOtherGateway() {
        StarlingClient client = connect(options(first).pinned(true));
        time.advanceUntil("a second poll", () -> first.statusCalls.get() > 1);

        assertThat(time.await(client.status()).getNodesCount()).isEqualTo(2);
        assertThat(second.statusCalls).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "localhost", "http://localhost:7000", "localhost:0", "localhost:70000", "a b:1"})
    void namesAnAddressThatIsNone(String server) {
        assertThatThrownBy(() -> ClientOptions.servers(server)).hasMessageContaining("HOST:PORT");
    }

    private static void answerWith(ScriptedGateway gateway, String... ids) {
        gateway.onQuery = answers -> {
            for (String id : ids) {
                answers.onNext(part(id));
            }
            answers.onCompleted();
        };
    }

    private static Answer part(String id) {
        return Answer.newBuilder()
                .setSnapshot(7)
                .addMembers(Member.newBuilder().setId(id))
                .build();
    }
}
