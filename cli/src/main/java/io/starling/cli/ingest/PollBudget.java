package io.starling.cli.ingest;

import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * Ends a poll once its keys, or its values, fill so many bytes, since Kafka's own limits count them compressed. When a
 * deserializer fails, the consumer returns the records before that one, and starts its next poll with it.
 */
final class PollBudget implements Deserializer<byte[]> {
    private static final long MOST_BYTES = 16 << 20;

    /** It would report the end of each such poll as an error. */
    private static final Logger FETCH_LOG =
            Logger.getLogger("org.apache.kafka.clients.consumer.internals.CompletedFetch");

    private long bytes;

    PollBudget() {
        FETCH_LOG.setLevel(Level.OFF);
    }

    static long bytesOf(Headers headers) {
        long bytes = 0;
        for (Header header : headers) {
            bytes += header.key().length() + (header.value() == null ? 0 : header.value().length);
        }
        return bytes;
    }

    /** Comes before each poll. */
    void renew() {
        bytes = 0;
    }

    @Override
    public byte[] deserialize(String topic, Headers headers, byte[] part) {
        byte[] taken = deserialize(topic, part);
        bytes += bytesOf(headers);
        return taken;
    }

    @Override
    public byte[] deserialize(String topic, byte[] part) {
        if (bytes >= MOST_BYTES) {
            throw new SerializationException("This poll is full");
        }
        bytes += part.length;
        return part;
    }
}
