package io.starling.cluster.tickets;

import static io.starling.cluster.tickets.Senders.mark;
import static io.starling.cluster.tickets.Senders.report;
import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Write;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node judges the writes that a sender hands over. */
class GivenUpWritesTest {
    @ParameterizedTest
    @CsvSource({"ride, true", "another, false"})
    void aRenewalIsMissingOnlyIfItsOwnClaimRanOutWhileItWaited(String holder, boolean stale) {
        var senders = new Senders(3);
        senders.call(
                senders.victim,
                request(
                        report("car", 1),
                        lasting(
                                1,
                                Mark.newBuilder()
                                        .addAdd("claimed")
                                        .setHolder("ride")
                                        .setKey("claim"))));
        senders.run(3000);

        senders.call(
                senders.victim,
                request(lasting(30, Mark.newBuilder().setHolder(holder).setRenew(true)))
                        .setGivenUpMs(1)
                        .setHoldingMs(2500));
        senders.run(500);

        assertThat(senders.run(1000)).containsOnly(stale);
    }

    private static Write lasting(int seconds, Mark.Builder mark) {
        return mark(mark).toBuilder().setTtlSeconds(seconds).build();
    }
}
