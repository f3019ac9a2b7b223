package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A write for which memory has no room holds up no later one, and never applies after it. */
class GivingWayTest extends TwoGateways {
    private static final Write TAGGED =
            Writes.update("car", 1, 13.4, 52.5).setTags(Writes.tags("new")).build();
    private static final Write CLAIM =
            Writes.hold("car", "claimed", Filter.newBuilder(), "ride-2", Duration.ofHours(1));
    private static final Write PLAIN = Writes.update("car", 2, 13.4, 52.5).build();

    private final List<Write> applied = new ArrayList<>();
    private int refusalsLeft = Integer.MAX_VALUE;

    /** As the ledger does, it refuses the rest of a request behind a refused write. */
    GivingWayTest() {
        first.onWrite = (request, replies) -> {
            boolean refuses = List.of(TAGGED, CLAIM).contains(request.getWrites(0)) && refusalsLeft-- > 0;
            applied.addAll(refuses ? List.of() : request.getWritesList());
            replies.onNext(ScriptedGateway.reply(request, refuses ? Outcome.REFUSED : Outcome.APPLIED).toBuilder()
                    .setRetryAfterMs(refuses ? 1000 : 0)
                    .setLaterMayFit(refuses && !request.getWrites(0).hasMark())
                    .build());
        };
    }

    static Stream<Write> withoutRoom() {
        return Stream.of(TAGGED, CLAIM);
    }

    @ParameterizedTest
    @MethodSource("withoutRoom")
    void itEndsWhenTheNextIsMade(Write large) {
        StarlingClient client = connect(options(first).pinned(true));
        CompletableFuture<WriteResult> refused = client.write(large);
        time.advance(2000);
        assertThat(refused).isNotDone();

        var unused = client.write(PLAIN);
        time.advance(50);
        List<Write> atOnce = List.copyOf(applied);
        refusalsLeft = 0;

        assertThat(time.await(refused).outcome()).isEqualTo(Outcome.REFUSED);
        time.advance(10_000);
        assertThat(applied).isEqualTo(atOnce).containsExactly(PLAIN);
    }

    @ParameterizedTest
    @MethodSource("withoutRoom")
    void orAfterItsSecondAttemptIfTheNextWasMadeWithIt(Write large) {
        CompletableFuture<WriteResults> results = write(options(first), large, PLAIN);
        time.advance(1600);
        List<Write> soon = List.copyOf(applied);

        assertThat(time.await(results).outcome(0)).isEqualTo(Outcome.REFUSED);
        assertThat(soon).containsExactly(PLAIN);
    }

    @Test
    void oneRefusalDoesNotEndIt() {
        refusalsLeft = 1;

        time.await(write(options(first), TAGGED, PLAIN));

        assertThat(applied).containsExactly(TAGGED, PLAIN);
    }

    @Test
    void norDoManyInALoad() {
        refusalsLeft = 4;

        time.await(write(options(first).live(false), TAGGED, PLAIN));

        assertThat(applied).containsExactly(TAGGED, PLAIN);
    }

    private CompletableFuture<WriteResults> write(ClientOptions options, Write... writes) {
        var settled = new CompletableFuture<WriteResults>();
        connect(options.pinned(true)).write(List.of(writes), settled::complete);
        return settled;
    }
}
