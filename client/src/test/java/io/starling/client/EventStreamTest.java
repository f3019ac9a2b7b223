package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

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
}
