package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.FenceResults;
import io.starling.api.v1.Outcome;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FenceOutcomesTest extends TwoGateways {
    @ParameterizedTest
    @CsvSource({
        "REFUSED, REFUSED",
        "REFUSED REFUSED, REFUSED",
        "UNKNOWN REFUSED REFUSED, UNKNOWN",
        "broken REFUSED, UNKNOWN",
        "silent REFUSED REFUSED, UNKNOWN",
        "broken REFUSED APPLIED, APPLIED"
    })
    void refusedIsSaidOnlyIfNoAttemptCanHaveApplied(String attempts, Outcome expected) {
        var script = new ArrayDeque<>(List.of(attempts.split(" ")));
        both.forEach(gateway -> gateway.onFences = replies -> {
            String next = script.remove();
            if (next.equals("broken")) {
                replies.onError(Status.UNAVAILABLE.asException());
            } else if (!next.equals("silent")) {
                var result = FenceResult.newBuilder()
                        .setOutcome(Outcome.valueOf(next))
                        .setRetryAfterMs(script.isEmpty() ? Integer.MAX_VALUE : 0);
                replies.onNext(FenceResults.newBuilder().addResults(result).build());
                replies.onCompleted();
            }
        });

        var result = connect(options(first, second)).fences().delete("zone", 1);
        time.advance(5000);
        while (!result.isDone()) { // The pause before a retry is on the real clock.
            time.settle();
        }

        assertThat(result.join().getOutcome()).isEqualTo(expected);
        assertThat(script).isEmpty();
    }
}
