package io.starling.cli.fences;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.FenceEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class KafkaSinkTest {
    private static final List<FenceEvent> EVENTS = List.of(
            FenceEvent.newBuilder().setId("a").build(),
            FenceEvent.newBuilder().setId("b").build());

    private final List<String> stored = new ArrayList<>();

    @Test
    void noEventPassesOneThatHasFailed() throws Exception {
        deliverTwice(new Broker(true));

        assertThat(stored).containsExactly("a", "b");
    }

    @Test
    void aProducerWhoseLoginHasFailedIsReplaced() throws Exception {
        var refused = new Broker(false);
        refused.sendException = new SaslAuthenticationException("Authentication failed");

        deliverTwice(refused);

        assertThat(stored).containsExactly("a", "b");
    }

    private void deliverTwice(Broker first) throws Exception {
        try (var sink = new KafkaSink(List.of(first, new Broker(false)).iterator()::next, "tolls")) {
            assertThatThrownBy(() -> sink.deliver(EVENTS)).isInstanceOf(IOException.class);
            sink.deliver(EVENTS);
        }
    }

    /** As Kafka's producer does, it goes on after a failed batch unless it is closed. */
    private final class Broker extends MockProducer<byte[], byte[]> {
        private final boolean failsFirst;

        Broker(boolean failsFirst) {
            super(false, null, new ByteArraySerializer(), new ByteArraySerializer());
            this.failsFirst = failsFirst;
        }

        @Override
        public synchronized void flush() {
            for (int sent = 0; sent < history().size(); sent++) {
                if (closed() || (failsFirst && sent == 0)) {
                    errorNext(new KafkaException("The batch has expired"));
                } else if (completeNext()) {
                    stored.add(new String(history().get(sent).key(), UTF_8));
                }
            }
        }
    }
}
