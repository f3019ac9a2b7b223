package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A gateway that has failed a request hears when all its writes have had their outcomes, and only then. */
class SettledRequestsTest extends TwoGateways {
    private final List<Long> attempts = new ArrayList<>();

    /** How many of each request's first writes apply. */
    private int applying;

    SettledRequestsTest() {
        first.creditMs = 100;
        first.onWrite = (request, replies) -> {
            var reply = WriteReply.newBuilder().setNumber(request.getNumber()).setRetryAfterMs(100);
            if (request.getWaitingMs() == 0 && request.getGivenUpMs() == 0) {
                attempts.add(request.getNumber());
                for (int i = 0; i < request.getWritesCount(); i++) {
                    reply.addOutcomes(i < applying ? Outcome.APPLIED : Outcome.REFUSED)
                            .addSnapshots(i < applying ? 42 : 0);
                }
            }
            replies.onNext(reply.build());
        };
    }

    @AfterEach
    void endWrites() {
        time.advance(60_000);
    }

    @Test
    void allFailedAttemptsAreSettledOnceByTheLastOutcome() {
        write(connect(options(first).pinned(true)), "car", "bus");
        time.advance(500);
        applying = 1;
        for (int before = attempts.size(); attempts.size() == before; ) {
            time.advance(10);
        }
        applying = 0;
        time.advance(500);
        assertThat(first.settled).isEmpty();

        applying = 1;
        time.advance(3_000);

        assertThat(first.settled).hasSizeGreaterThan(2).isEqualTo(attempts.subList(0, attempts.size() - 1));
    }

    @Test
    void noneIsIfAWriteWasGivenUp() {
        write(
                connect(options(first).pinned(true).retryFor(Duration.ofSeconds(1))),
                "car",
                "bus",
                "van",
                "cab",
                "tram",
                "bike",
                "boat",
                "cart");
        applying = 1;
        time.advance(5_000);

        assertThat(attempts).hasSizeBetween(2, 7);
        assertThat(first.settled).isEmpty();
    }

    private static void write(StarlingClient client, String... ids) {
        for (String id : ids) {
            var unused = client.write(Writes.update(id, 1, 13, 52).build());
        }
    }
}
