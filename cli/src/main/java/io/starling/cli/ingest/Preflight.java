package io.starling.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.google.common.net.UrlEscapers;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import java.io.IOException;
import java.time.Duration;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;

/** What the brokers say before anything is read or registered, so that a misspelt option leaves no source behind. */
public record Preflight(KafkaOptions kafka, String clusterId, int brokers) {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    public static Preflight check(KafkaOptions kafka) throws IOException {
        for (String topic : kafka.partitions.keySet()) {
            if (!kafka.topics.contains(topic)) {
                throw BadInput.of("--partitions names %s, which is not among --topic", BadInput.quote(topic));
            }
        }
        try (Consumer<?, ?> consumer = kafka.consumer(new PollBudget(), new PollBudget(), 1);
                Producer<?, ?> producer = kafka.producer();
                Topics topics = kafka.topics()) {
            for (String topic : kafka.topics) {
                if (consumer.partitionsFor(topic, PATIENCE).isEmpty()) {
                    throw BadInput.of("Kafka has no topic %s", BadInput.quote(topic));
                }
            }
            producer.partitionsFor(kafka.badTopic); // A missing topic must not wait for the first bad record to show.
            kafka.start();
            return new Preflight(kafka, topics.clusterId(), topics.brokerCount());
        } catch (KafkaException failure) {
            throw kafka.inWords(failure);
        }
    }

    /** Two Kafka clusters may have a group and a topic of the same names, and must not vouch for each other. */
    String sourceOf(String topic) {
        return sourceOf(topic, "");
    }

    /** A run that stops at the end retires its source, which therefore must not be that of a run that goes on. */
    String passingSourceOf(String topic) {
        return sourceOf(topic, "/until-caught-up");
    }

    private String sourceOf(String topic, String suffix) {
        String name = UrlEscapers.urlPathSegmentEscaper().escape(kafka.group) + "/" + topic + "@" + clusterId + suffix;
        return Ascii.truncate(
                name, Limits.NAME_BYTES, "~" + Hashing.murmur3_128().hashString(name, UTF_8));
    }
}
