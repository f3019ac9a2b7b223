package io.starling.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Envelope;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeds in which hosts and ledger nodes keep ending their sessions with gateways, as they would under large results. */
class EndedSessionsTest {
    private static final int MESSAGES_PER_ENDING = 150;

    private int messages;

    static LongStream seeds() {
        long first = Long.getLong("seed", 100);
        return LongStream.range(first, first + Long.getLong("seeds", 10));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void keepsEveryPromise(long seed) {
        assertThat(new Simulation(seed, this::pass).run().answers()).isPositive();
    }

    private Envelope pass(Address from, Address to, Envelope message) {
        boolean frame = message.getRegion().hasFrame();
        if (!(frame || message.getLedger().hasFollowReport()) || ++messages % MESSAGES_PER_ENDING != 0) {
            return message;
        }
        Envelope.Builder ending = message.toBuilder();
        if (frame) {
            ending.getRegionBuilder().setRefusal("the test says so");
        } else {
            ending.getLedgerBuilder().getFollowReportBuilder().clearNumber();
        }
        return ending.build();
    }
}
