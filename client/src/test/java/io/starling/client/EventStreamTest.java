package io.starling.client;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.starling.api.v1.EventsFrame;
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
            if (asked.size() == 2) {
                frames.onNext(
                        EventsFrame.newBuilder().setCursor("late").setTime(5000).build());
            } else {
                frames.onError(Status.UNAVAILABLE.asException());
            }
        });

        try (EventStream events = connect(options(first, second)).fences().events("tolls", EventStream.NOW)) {
            time.advance(700);
            while (asked.size() < 3) {
                assertThat(events.next(Duration.ZERO)).isNull();
                time.settle();
            }
        }

        assertThat(asked.get(2)).isEqualTo("since-4265");
    }

    @Test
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

    @Test
    void aFrameMayTakeAnyTimeWhileItsBytesCome() throws Exception {
        List<String> asked = new CopyOnWriteArrayList<>();
        List<ClientStreamTracer> wire = new CopyOnWriteArrayList<>();
        both.forEach(gateway -> gateway.onEvents = (request, frames) -> asked.add(gateway.address));
        time.interceptors.add(new ClientInterceptor() {
            @Override
            public <Q, A> ClientCall<Q, A> interceptCall(
                    MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
                var info = ClientStreamTracer.StreamInfo.newBuilder().build();
                options.getStreamTracerFactories()
                        .forEach(each -> wire.add(each.newClientStreamTracer(info, new Metadata())));
                return next.newCall(method, options);
            }
        });
        try (EventStream events = connect(options(first, second)).fences().events("tolls", EventStream.OLDEST)) {
            for (int part = 0; part < 40; part++) {
                time.advance(500);
                wire.forEach(stream -> stream.inboundWireSize(1000));
                assertThat(events.next(Duration.ZERO)).isNull();
            }
            assertThat(asked).hasSize(1);

            time.advance(1000);
            assertThat(events.next(Duration.ZERO)).isNull();
            time.settle();
            assertThat(asked).hasSize(2);
        }
    }
}
