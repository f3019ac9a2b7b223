package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A writer whose one address is no node's own. A node behind it that is cut off answers words, and refuses writes. */
class BalancedWritesTest extends TwoGateways {
    private final List<StreamObserver<WriteReply>> carriers = new ArrayList<>();
    private int cutOffCarriers = Integer.MAX_VALUE;
    private long timeInRefusals;

    BalancedWritesTest() {
        first.status = ScriptedGateway.cluster("c", second.node(), second.node().setApi("third.invalid:7000"));
        first.creditMs = 100;
        first.onWrite = (request, replies) -> {
            if (!carriers.contains(replies)) {
                carriers.add(replies);
            }
            var refusal = ScriptedGateway.reply(request, Outcome.REFUSED).toBuilder()
                    .setSnapshots(0, 0)
                    .setRetryAfterMs(100)
                    .setTime(timeInRefusals);
            boolean isCutOff = carriers.indexOf(replies) < cutOffCarriers;
            replies.onNext(isCutOff ? refusal.build() : ScriptedGateway.reply(request, Outcome.APPLIED));
        };
    }

    /** A client's close waits for its writes. */
    @AfterEach
    void endWrites() {
        time.advance(60_000);
    }

    @Test
    void aWaitIsToldOnManyConnectionsInTimeThoughTheFirstAnswersAndIsWithdrawnOnAll() {
        timeInRefusals = 1;
        var result = report();
        time.advance(400);
        assertThat(first.lastWords.values()).hasSize(10).allMatch(word -> word.getHoldingMs() >= 250);

        cutOffCarriers = 0;
        time.await(result);
        time.advance(50);
        assertThat(first.lastWords.values()).hasSize(10).allMatch(word -> word.getHoldingMs() == 0);
        time.advance(60_000);
        assertThat(first.openStreamsFor).hasSize(1);
    }

    @Test
    void aLongWaitKeepsTryingNewConnectionsButHoldsNoMore() {
        timeInRefusals = 1;
        var unused = report();
        time.advance(1000);
        var early = Set.copyOf(first.lastWords.keySet());
        time.advance(4000);

        assertThat(first.lastWords.keySet()).filteredOn(early::contains).containsExactlyElementsOf(carriers);
        assertThat(first.openStreamsFor).hasSize(early.size() + 3); // Three have just been replaced.
    }

    @Test
    void aWaitIsAlsoWithdrawnOnTheConnectionsThatHaveJustBeenReplaced() {
        timeInRefusals = 1;
        var result = report();
        time.advance(1000);
        var told = Set.copyOf(first.lastWords.keySet());
        time.advance(200);

        cutOffCarriers = 0;
        time.await(result);
        time.advance(50);
        assertThat(first.lastWords.keySet()).containsAll(told);
        assertThat(first.lastWords.values()).allMatch(word -> word.getHoldingMs() == 0);
        time.advance(60_000);
        assertThat(first.openStreamsFor).hasSize(1);
    }

    @Test
    void aNodesOwnAddressGetsOneLinkForWords() {
        first.status = second.status;
        var unused = report();
        time.advance(3000);

        assertThat(first.openStreamsFor).hasSize(2);
        assertThat(carriers).hasSize(1);
    }

    @Test
    void writesGoRoundANodeThatIsCutOffHoweverOftenTheBalancerLeadsThere() {
        cutOffCarriers = 6;
        var result = report();
        time.advance(6000);

        assertThat(result).isCompletedWithValueMatching(WriteResult::isApplied);
    }

    @Test
    void writesStayWithANodeThatRefusesThoughItHearsItsCluster() {
        timeInRefusals = 1;
        var unused = report();
        time.advance(3000);

        assertThat(carriers).hasSize(1);
    }

    private CompletableFuture<WriteResult> report() {
        return connect(options(first).pinned(true))
                .write(Writes.update("car", 1, 13.4, 52.5).build());
    }
}
