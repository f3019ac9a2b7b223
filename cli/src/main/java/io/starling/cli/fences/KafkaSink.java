package io.starling.cli.fences;

import io.starling.api.v1.FenceEvent;
import io.starling.server.api.json.ByteBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each event as one record of JSON. Its key is the object's id, so an object's events stay in order.
 *
 * <p>A producer is of no use after its first failure: it would send the batches behind the one that failed, and after a
 * failed login it may never send again. So it has one request under way at a time, and is then replaced.
 */
public final class KafkaSink implements Sink {
    private final Supplier<Producer<byte[], byte[]>> producers;
    private final String topic;
    private @Nullable Producer<byte[], byte[]> producer;

    public KafkaSink(Map<String, Object> settings, String topic) {
        this(() -> connect(settings), topic);
    }

    KafkaSink(Supplier<Producer<byte[], byte[]>> producers, String topic) {
        this.producers = producers;
        this.topic = topic;
        producer = producers.get();
    }

    @Override
    public void deliver(List<FenceEvent> events) throws IOException, InterruptedException {
        var failure = new AtomicReference<Exception>();
        try {
            producer = producer == null ? producers.get() : producer;
            send(producer, events, failure);
        } catch (ExecutionException | KafkaException | IllegalStateException brokenOrClosed) {
            failure.compareAndSet(null, brokenOrClosed);
        }
        if (failure.get() != null) {
            close();
            throw new IOException("Kafka has not taken them: " + failure.get(), failure.get());
        }
    }

    @Override
    public void close() {
        if (producer != null) {
            producer.close(Duration.ZERO);
            producer = null;
        }
    }

    private void send(Producer<byte[], byte[]> sender, List<FenceEvent> events, AtomicReference<Exception> failure)
            throws ExecutionException, InterruptedException {
        // Only a close from within the callback comes before the producer's next request.
        Callback stopAtFailure = (stored, cause) -> {
            if (cause != null && failure.compareAndSet(null, cause)) {
                sender.close(Duration.ZERO);
            }
        };
        List<Future<?>> sent = new ArrayList<>();
        var line = new ByteBuilder();
        for (FenceEvent event : events) {
            Sink.addLine(event, line.clear()).cut(line.size() - 1);
            sent.add(sender.send(
                    new ProducerRecord<>(topic, event.getIdBytes().toByteArray(), line.toArray()), stopAtFailure));
        }
        sender.flush();
        for (Future<?> one : sent) {
            one.get();
        }
    }

    private static Producer<byte[], byte[]> connect(Map<String, Object> settings) {
        settings.put(ProducerConfig.ACKS_CONFIG, "all");
        settings.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        settings.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
        settings.putIfAbsent(ProducerConfig.MAX_BLOCK_MS_CONFIG, 10_000);
        settings.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }
}
