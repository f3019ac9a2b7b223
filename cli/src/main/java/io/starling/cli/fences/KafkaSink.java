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
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Sends each event as one record of JSON. Its key is the object's id, so an object's events stay in order. */
public final class KafkaSink implements Sink {
    private final Producer<byte[], byte[]> producer;
    private final String topic;

    public KafkaSink(Map<String, Object> settings, String topic) {
        this.topic = topic;
        settings.put(ProducerConfig.ACKS_CONFIG, "all");
        settings.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        settings.putIfAbsent(ProducerConfig.MAX_BLOCK_MS_CONFIG, 10_000);
        settings.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
        producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    @Override
    public void deliver(List<FenceEvent> events) throws IOException, InterruptedException {
        List<Future<?>> sent = new ArrayList<>();
        var line = new ByteBuilder();
        try {
            for (FenceEvent event : events) {
                Sink.addLine(event, line.clear()).cut(line.size() - 1);
                Future<?> one = producer.send(
                        new ProducerRecord<>(topic, event.getIdBytes().toByteArray(), line.toArray()));
                if (one.isDone()) {
                    one.get(); // No later event may pass one that has failed.
                }
                sent.add(one);
            }
            producer.flush();
            for (Future<?> one : sent) {
                one.get();
            }
        } catch (ExecutionException failure) {
            throw new IOException("Kafka has not taken them: " + failure.getCause(), failure);
        }
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
