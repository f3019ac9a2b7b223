package io.starling.cli.ingest;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Headers;

/** The topic that keeps the records which can never be applied, each with its cause and origin in headers. */
final class BadRecords {
    record Rejected(ConsumerRecord<byte[], byte[]> record, String cause) {
        String origin() {
            return record.topic() + "/" + record.partition() + "/" + record.offset();
        }
    }

    private final Producer<byte[], byte[]> producer;
    private final String topic;

    BadRecords(Producer<byte[], byte[]> producer, String topic) {
        this.producer = producer;
        this.topic = topic;
    }

    /** Returns once the brokers have them all. One that is too large for the topic leaves only its cause and origin. */
    void setAside(List<Rejected> rejected) {
        List<Future<RecordMetadata>> receipts =
                rejected.stream().map(each -> send(each, true)).toList();
        for (int index = 0; index < receipts.size(); index++) {
            if (!fitted(receipts.get(index)) && !fitted(send(rejected.get(index), false))) {
                throw new IllegalStateException(topic + " does not even take a cause. Raise its max.message.bytes");
            }
        }
    }

    private Future<RecordMetadata> send(Rejected rejected, boolean whole) {
        ConsumerRecord<byte[], byte[]> record = rejected.record();
        ProducerRecord<byte[], byte[]> copy = whole
                ? new ProducerRecord<>(
                        topic,
                        null,
                        record.key(),
                        record.value(),
                        List.of(record.headers().toArray()))
                : new ProducerRecord<>(topic, null);
        Headers headers = copy.headers();
        headers.add("starling-error", rejected.cause().getBytes(StandardCharsets.UTF_8));
        headers.add("starling-origin", rejected.origin().getBytes(StandardCharsets.UTF_8));
        return producer.send(copy);
    }

    private boolean fitted(Future<RecordMetadata> receipt) {
        try {
            Uninterruptibles.getUninterruptibly(receipt);
            return true;
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof RecordTooLargeException) {
                return false;
            }
            throw new IllegalStateException(
                    "A bad record cannot be set aside in " + topic + ": " + failure.getMessage(), failure);
        }
    }
}
