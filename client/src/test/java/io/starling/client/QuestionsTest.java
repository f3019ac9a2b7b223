package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Small one-shot queries, which share a stream. */
class QuestionsTest extends TwoGateways {
    private static final Query QUERY = Queries.nearest(13.4, 52.5, 2).build();

    @Test
    void matchesAnswersThatOvertakeEachOther() {
        first.holdsAnswers = true;
        first.onQuestion = answered -> answered.setAnswer(Answer.newBuilder().setSnapshot(answered.getNumber()));
        StarlingClient client = connect(options(first).pinned(true));
        var earlier = client.query(QUERY);
        var later = client.query(QUERY);
        time.settle();

        Runnable earlierAnswer = first.asked.remove();
        first.asked.remove().run();
        assertThat(time.await(later).getSnapshot()).isEqualTo(2);
        assertThat(earlier).isNotDone();
        earlierAnswer.run();
        assertThat(time.await(earlier).getSnapshot()).isEqualTo(1);
    }

    @Test
    void doesNotRepeatABadQuery() {
        first.onQuestion = answered ->
                answered.setCode(Status.Code.INVALID_ARGUMENT.value()).setError("k is 0");

        assertThatThrownBy(() -> time.await(connect(options(first).pinned(true)).query(QUERY)))
                .cause()
                .hasMessage("k is 0");
    }

    @Test
    void goesRoundAGatewayThatIsSilentOrGone() {
        StarlingClient client = connect(options(first, second));
        time.advance(100);
        first.silent = true;
        var answers = askEachMilli(client, 200);
        time.advance(600);
        assertThat(first.asked).isNotEmpty();
        assertThat(answers).allSatisfy(answer -> assertThat(answer).isCompleted());

        first.silent = false;
        time.advance(3000);
        second.holdsAnswers = true;
        answers = askEachMilli(client, 200);
        assertThat(second.asked).isNotEmpty();
        second.close();
        time.advance(10);
        assertThat(answers).allSatisfy(answer -> assertThat(answer).isCompleted());
    }

    @Test
    void asksNobodyElseWhileASlowGatewayStillAnswers() {
        both.forEach(gateway -> gateway.holdsAnswers = true);
        StarlingClient client = connect(options(first, second));
        time.advance(100);
        askEachMilli(client, 200);

        for (int round = 0; round < 10; round++) {
            both.forEach(gateway -> gateway.asked.remove().run());
            time.advance(200);
        }

        assertThat(first.asked.size() + second.asked.size()).isEqualTo(180);
    }

    @Test
    void repeatsOnlyAShareOfManyRefusedQueries() {
        var attempts = new AtomicInteger();
        both.forEach(gateway -> gateway.onQuestion = answered -> {
            attempts.incrementAndGet();
            return answered.setCode(Status.Code.UNAVAILABLE.value()).setError("overloaded");
        });
        StarlingClient client = connect(options(first, second).timeout(Duration.ofSeconds(5)));

        var answers = askEachMilli(client, 10_000);
        time.advance(5000);

        assertThat(answers).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(attempts.get()).isBetween(10_000, 20_000);
    }

    @Test
    void failsAtItsDeadline() {
        first.holdsAnswers = true;
        var answer = connect(options(first).pinned(true).timeout(Duration.ofSeconds(1)))
                .query(QUERY);

        time.advance(990);
        assertThat(answer).isNotDone();
        time.advance(60);

        assertThatThrownBy(() -> answer.getNow(null)).hasMessageContaining("No answer in time");
    }

    private List<CompletableFuture<Answer>> askEachMilli(StarlingClient client, int count) {
        List<CompletableFuture<Answer>> answers = new ArrayList<>();
        while (answers.size() < count) {
            answers.add(client.query(QUERY));
            time.advance(1);
        }
        time.advance(10);
        return answers;
    }
}
