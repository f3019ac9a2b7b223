package io.starling.cluster.tickets;

import static io.starling.cluster.tickets.Senders.fleet;
import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.port.Arrival.Kind;
import org.junit.jupiter.api.Test;

/** What a gateway sends for its late writes does not grow with their number, or with the cluster. */
class BudgetsTest {
    private final Senders senders = new Senders(9);
    private long seq;

    @Test
    void refusalsThatAreSoonMadeGoodCostFewQuestions() {
        Runnable refuseAndRetry = () -> {
            senders.apply(fleet("car", 100, ++seq));
            senders.refuse(fleet("car", 100, seq + 1));
        };
        senders.run(500, refuseAndRetry);
        senders.sieveMessages = 0;
        assertThat(senders.run(1000, refuseAndRetry)).containsOnly(false);
        assertThat(senders.sieveMessages).isLessThan(450);
    }

    @Test
    void aListIsWithdrawnOnceItCanKeepNothingFresh() {
        Runnable flood = () -> senders.refuse(fleet("fleet-" + ++seq, 2000, 1));
        senders.run(1700, flood);
        assertThat(senders.listMessages).isPositive();
        senders.listMessages = 0;
        senders.sieveMessages = 0;
        assertThat(senders.run(500, flood)).containsOnly(true);
        assertThat(senders.listMessages).isZero();
        assertThat(senders.sieveMessages).isLessThan(200);
    }

    @Test
    void norIsOneMadeWhileAnotherGatewayKeepsAllStale() {
        Runnable holding = () -> senders.send(
                senders.bystander, Kind.LIVE, 0, request().setSender(7).setHoldingMs(600));
        senders.run(100, holding);
        senders.refuse(fleet("car", 100, 1));
        senders.run(1000, holding);
        assertThat(senders.listMessages).isZero();

        senders.send(senders.bystander, Kind.LIVE, 0, request().setSender(7));
        senders.run(200);
        assertThat(senders.listMessages).isPositive();
    }
}
