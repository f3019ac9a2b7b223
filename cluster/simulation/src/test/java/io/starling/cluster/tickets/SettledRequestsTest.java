package io.starling.cluster.tickets;

import static io.starling.cluster.tickets.Senders.fleet;
import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Arrival.Kind;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import org.junit.jupiter.api.Test;

/** No retry applies in these tests, so the sieve finds nothing, and only the sender's word can close a ticket. */
class SettledRequestsTest {
    private static final long RUN = 77;

    private final Senders senders = new Senders(3);

    @Test
    void resultsAreFreshOnceTheSenderHasSettledEachFailedRequest() {
        refuse(RUN, 1);
        refuse(RUN, 2);
        senders.run(500);

        settle(RUN, 1);
        assertThat(senders.run(500)).containsOnly(true);
        settle(RUN, 2);
        senders.run(200);

        assertThat(senders.run(500)).containsOnly(false);
    }

    @Test
    void theWordMayOvertakeTheRequest() {
        settle(RUN, 1);
        refuse(RUN, 1);

        assertThat(senders.run(1_000)).containsOnly(false);
        assertThat(senders.sieveMessages + senders.listMessages).isZero();
    }

    @Test
    void noSenderSettlesTheRequestOfAnother() {
        refuse(RUN, 1);
        refuse(0, 2);
        senders.run(500);

        settle(RUN + 1, 1);
        assertThat(senders.run(500)).containsOnly(true);
        settle(RUN, 1);
        settle(0, 2);
        assertThat(senders.run(500)).containsOnly(true);
    }

    private void refuse(long run, long number) {
        send(run, Kind.OVERDUE, request(fleet("fleet" + number, 10, 1)).setNumber(number));
    }

    private void settle(long run, long number) {
        send(run, Kind.LIVE, request().addSettled(number));
    }

    private void send(long run, Kind kind, WriteRequest.Builder request) {
        WritePort port = senders.nodes.ports(senders.victim).writes();
        port.write(Writes.of(request.build()).ofRun(run), new Arrival(port.nanos(), kind), reply -> {});
    }
}
