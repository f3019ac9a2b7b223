package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BehindTest extends TwoGateways {
    @Test
    void theWordThatASenderIsBehindNeverWaitsAmongItsWrites() {
        List<StreamObserver<WriteReply>> carriers = new ArrayList<>();
        first.onWrite = (request, replies) -> {
            carriers.add(replies);
            replies.onNext(ScriptedGateway.reply(request, Outcome.APPLIED));
        };
        var behind = new AtomicBoolean();
        StarlingClient client = connect(options(first).pinned(true).behind(behind::get));
        time.await(client.write(Writes.update("car", 1, 13.4, 52.5).build()));
        time.advance(10_000);
        assertThat(first.saidBehind).isEmpty();
        assertThat(first.saidKeepingUp).hasPositiveValue();

        behind.set(true);
        time.advance(1000);
        behind.set(false);
        time.advance(1000);

        assertThat(first.saidBehind).hasSizeBetween(19, 21).doesNotContainAnyElementsOf(carriers);
    }

    @Test
    void theWordGoesRoundAFrozenNodeBehindABalancerOnOneMoreLink() {
        StarlingClient client = connect(options(first).pinned(true).behind(() -> true));
        time.await(client.write(Writes.update("car", 1, 13.4, 52.5).build()));
        time.advance(1000);
        assertThat(Set.copyOf(first.saidBehind)).hasSize(1);

        first.frozen.add(first.saidBehind.get(0));
        time.advance(200);
        assertThat(Set.copyOf(first.saidBehind)).hasSize(2);

        time.advance(10_000);
        assertThat(Set.copyOf(first.saidBehind)).hasSize(2);
    }

    /** A node that is cut off answers each word after a second. */
    @Test
    void itGoesRoundANodeThatAnswersLateToo() {
        StarlingClient client = connect(options(first).pinned(true).behind(() -> true));
        time.await(client.write(Writes.update("car", 1, 13.4, 52.5).build()));
        time.advance(1000);
        var late = first.saidBehind.get(0);

        first.frozen.add(late);
        for (int ms = 0; ms < 600; ms += 75) {
            time.advance(75);
            late.onNext(WriteReply.getDefaultInstance());
            time.settle();
        }

        assertThat(Set.copyOf(first.saidBehind)).hasSize(2);
    }
}
