package io.starling.cli.ingest;

import com.google.common.base.Throwables;
import io.starling.model.BadInput;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which brokers and topics to use. */
public final class KafkaOptions {
    private static final int FETCHED_BYTES = 64 << 20;

    @Option(names = "--kafka", paramLabel = "HOST:PORT", required = true, description = "One or more brokers.")
    String brokers = "";

    @Option(names = "--topic", paramLabel = "NAME", split = ",", required = true, description = "One or more to read.")
    List<String> topics = List.of();

    @Option(
            names = "--group",
            paramLabel = "NAME",
            description = "Processes of one group share the partitions. Default: ${DEFAULT-VALUE}.")
    String group = "starling";

    @Option(
            names = "--partitions",
            paramLabel = "TOPIC=COUNT",
            split = ",",
            description =
                    "Your word that every producer knows of so many partitions. It is asked for after a topic grew.")
    Map<String, Integer> partitions = new HashMap<>();

    @Option(
            names = "--bad-topic",
            paramLabel = "NAME",
            description = "Where bad records go, with their causes. Default: ${DEFAULT-VALUE}.")
    String badTopic = "starling-bad-records";

    @Option(
            names = "--kafka-config",
            paramLabel = "FILE",
            description = "Properties for Kafka's consumer and producer, such as those for TLS and SASL.")
    @Nullable
    Path config;

    /** The same, for clients that start at other brokers. */
    KafkaOptions through(String otherBrokers) {
        var other = new KafkaOptions();
        other.brokers = otherBrokers;
        other.topics = topics;
        other.group = group;
        other.partitions = partitions;
        other.badTopic = badTopic;
        other.config = config;
        return other;
    }

    /** Snappy throws its error bare, and zstd's comes inside Kafka's. */
    static IllegalStateException withoutCodec(Throwable failure) {
        return new IllegalStateException(
                "the code for the topic's compression did not load. It is unpacked to java.io.tmpdir, which is "
                        + System.getProperty("java.io.tmpdir")
                        + ". Mount a folder there that is writable and not noexec, or name another in"
                        + " STARLING_JAVA_OPTS=-Djava.io.tmpdir=DIR. The cause: " + Throwables.getRootCause(failure),
                failure);
    }

    IllegalStateException inWords(KafkaException failure) {
        if (Throwables.getCausalChain(failure).stream().anyMatch(LinkageError.class::isInstance)) {
            return withoutCodec(failure);
        }
        Throwable cause = failure.getCause();
        String why = cause == null ? "" : ": " + cause.getMessage();
        return new IllegalStateException("Kafka at " + brokers + ": " + failure.getMessage() + why, failure);
    }

    BrokerLinks links() throws IOException {
        return new BrokerLinks(settings());
    }

    Consumer<byte[], byte[]> consumer(PollBudget keys, PollBudget values, int brokerCount) throws IOException {
        if (topics.contains(badTopic)) {
            throw BadInput.of("%s would get its own bad records again and again. Name another --bad-topic", badTopic);
        }
        Map<String, Object> settings = consumerSettings(brokerCount, isolationLevel());
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none"); // Or it would skip deleted records unseen.
        // A killed process keeps its partitions for this long. Under the newer protocol only the broker may set it.
        if (!"consumer".equalsIgnoreCase(String.valueOf(settings.get(ConsumerConfig.GROUP_PROTOCOL_CONFIG)))) {
            settings.putIfAbsent(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, 10_000);
        }
        settings.put(ConsumerConfig.GROUP_ID_CONFIG, group);
        return new KafkaConsumer<>(settings, keys, values);
    }

    /** Theirs is no group, and they pass over deleted records. */
    Stretches.Consumers loneConsumers(int brokerCount) {
        return (keys, values, isolation) -> {
            Map<String, Object> settings = consumerSettings(brokerCount, isolation);
            settings.keySet().removeIf(name -> name.startsWith("group."));
            settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
            return new KafkaConsumer<>(settings, keys, values);
        };
    }

    private Map<String, Object> consumerSettings(int brokerCount, IsolationLevel isolation) throws IOException {
        Map<String, Object> settings = settings();
        settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolation.toString());
        settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        settings.putIfAbsent(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        settings.putIfAbsent(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 4000);
        settings.putIfAbsent(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
        // A topic that was made again waits for this long, and results are stale meanwhile.
        settings.putIfAbsent(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 1000);
        // The consumer holds an answer from every broker at once, and this limit is for each.
        settings.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, FETCHED_BYTES / Math.max(2, brokerCount));
        // A partition that is resumed waits for the fetch that is parked at its broker.
        settings.putIfAbsent(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 50);
        return settings;
    }

    Topics topics() throws IOException {
        return new Topics(Admin.create(settings()), topics, group, isolationLevel());
    }

    IsolationLevel isolationLevel() throws IOException {
        return IsolationLevel.valueOf(
                setting(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed").toUpperCase(Locale.ROOT));
    }

    /** Where a partition without a committed offset starts, or null if that is an error. */
    @Nullable
    OffsetSpec start() throws IOException {
        String reset = setting(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        return switch (reset) {
            case "earliest" -> OffsetSpec.earliest();
            case "latest" -> OffsetSpec.latest();
            case "none" -> null;
            default -> {
                try {
                    Duration back = Duration.parse(reset.replaceFirst("^by_duration:", ""));
                    yield OffsetSpec.forTimestamp(Instant.now().minus(back).toEpochMilli());
                } catch (DateTimeParseException unknown) {
                    throw BadInput.of(
                            "auto.offset.reset must be earliest, latest, none or by_duration:PT1H, not %s",
                            BadInput.quote(reset));
                }
            }
        };
    }

    Producer<byte[], byte[]> producer() throws IOException {
        Map<String, Object> settings = settings();
        settings.put(ProducerConfig.ACKS_CONFIG, "all");
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    private String setting(String name, String usual) throws IOException {
        return settings().getOrDefault(name, usual).toString().strip();
    }

    private Map<String, Object> settings() throws IOException {
        return settings(brokers, config);
    }

    public static Map<String, Object> settings(String brokers, @Nullable Path config) throws IOException {
        var properties = new Properties();
        if (config != null) {
            String text;
            try {
                text = Files.readString(config);
            } catch (CharacterCodingException notUtf8) {
                text = Files.readString(config, StandardCharsets.ISO_8859_1); // As Kafka's own tools read it.
            }
            properties.load(new StringReader(text));
        }
        Map<String, Object> settings = new HashMap<>();
        properties.stringPropertyNames().forEach(name -> settings.put(name, properties.getProperty(name)));
        settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, brokers);
        return settings;
    }
}
