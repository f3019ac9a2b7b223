package io.starling.client;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class EventStreamTest extends TwoGateways {
    @Test
    void nowStaysTheTimeOfTheCallInAFailover() throws Exception {
        List<String> asked = new CopyOnWriteArrayList<>();
        both.forEach(gateway -> gateway.onEvents = (request, frames) -> {
            asked.add(request.getAfter());
            frames.onError(Status.UNAVAILABLE.asException());
        });

        try (EventStream events = connect(options(first, second)).fences().events("tolls", EventStream.NOW)) {
            time.advance(700);
            while (asked.size() < 2) {
                assertThat(events.next(Duration.ZERO)).isNull();
                time.settle();
            }
        }

        assertThat(asked.get(1)).isEqualTo("now-700");
    }

    @Test
    @ExpectedToFail(
            value = "hang-25: a reader that polls without waiting never leaves a gateway that stands still",
            withExceptions = AssertionError.class)
    void aReaderThatOnlyPollsLeavesASilentGateway() throws Exception {
        List<String> asked = new CopyOnWriteArrayList<>();
        both.forEach(gateway -> gateway.onEvents = (request, frames) -> asked.add(gateway.address));

        try (EventStream events = connect(options(first, second)).fences().events("tolls", EventStream.OLDEST)) {
            time.advance(700);
            checkState(asked.size() == 1);
            for (int poll = 0; poll < 400 && asked.size() < 2; poll++) {
                checkState(events.next(Duration.ZERO) == null);
                time.advance(100);
            }
        }

        assertThat(asked).containsExactlyInAnyOrder(first.address, second.address);
    }
}
