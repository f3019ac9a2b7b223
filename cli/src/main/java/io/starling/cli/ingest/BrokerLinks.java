package io.starling.cli.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Asks a broker of the caller's choice, which Kafka's public clients cannot. So it uses the client beneath them, whose
 * interface may change with Kafka's version. One thread uses it.
 */
class BrokerLinks implements AutoCloseable {
    /** That keeps the pace of the {@link Canvass} up to a round trip of 200 ms. */
    private static final int QUESTIONS_AT_ONCE = 6;

    private static final int PAUSE_MS = 100;
    private static final long FIRST_BACKOFF_MS = 50;
    private static final long LONGEST_BACKOFF_MS = 1_000;

    private final Metrics metrics = new Metrics();
    private final NetworkClient network;

    BrokerLinks(Map<String, Object> settings) {
        var config = new AdminClientConfig(settings);
        var log = new LogContext();
        var channels = ClientUtils.createChannelBuilder(config, Time.SYSTEM, log);
        network = new NetworkClient(
                new Selector(Selector.NO_IDLE_TIMEOUT_MS, metrics, Time.SYSTEM, "links", channels, log),
                new ManualMetadataUpdater(),
                config.getString(CommonClientConfigs.CLIENT_ID_CONFIG),
                QUESTIONS_AT_ONCE,
                FIRST_BACKOFF_MS,
                LONGEST_BACKOFF_MS,
                Selectable.USE_DEFAULT_BUFFER_SIZE,
                Selectable.USE_DEFAULT_BUFFER_SIZE,
                Topics.PATIENCE_MS,
                Topics.PATIENCE_MS,
                Topics.PATIENCE_MS,
                Time.SYSTEM,
                true,
                new ApiVersions(),
                log,
                MetadataRecoveryStrategy.NONE,
                BootstrapConfiguration.DISABLED,
                false);
    }

    /** Returns false if that link takes no question yet. An answer comes in {@link #listen}, or never. */
    boolean ask(Node broker, AbstractRequest.Builder<?> question, Consumer<AbstractResponse> onAnswer) {
        long now = Time.SYSTEM.milliseconds();
        if (!network.ready(broker, now)) {
            return false;
        }
        network.send(
                network.newClientRequest(broker.idString(), question, now, true, Topics.PATIENCE_MS, answer -> {
                    if (answer.hasResponse()) {
                        onAnswer.accept(answer.responseBody());
                    }
                }),
                now);
        return true;
    }

    /**
     * Asks each broker about its subject, and returns once all have answered or its patience is over.
     *
     * @param needed says which of them are waited for even while their links are down
     */
    <T> void askAll(
            Map<Node, T> subjects,
            Predicate<Node> needed,
            Function<T, AbstractRequest.Builder<?>> toQuestion,
            BiConsumer<T, AbstractResponse> onAnswer) {
        Map<Node, T> unasked = new HashMap<>(subjects);
        Set<Node> awaited = new HashSet<>(subjects.keySet());
        long deadline = System.nanoTime() + MILLISECONDS.toNanos(Topics.PATIENCE_MS);
        listen(0); // It notices the links that have been closed since the last call.
        while (awaited.stream().anyMatch(each -> needed.test(each) || !network.connectionFailed(each))
                && System.nanoTime() - deadline < 0) {
            unasked.entrySet()
                    .removeIf(each -> ask(each.getKey(), toQuestion.apply(each.getValue()), answer -> {
                        onAnswer.accept(each.getValue(), answer);
                        awaited.remove(each.getKey());
                    }));
            listen(10);
        }
    }

    /** Pauses, since the caller will try again, and returns what it must throw. */
    TimeoutException backOff(String why) {
        listen(PAUSE_MS);
        return new TimeoutException(why);
    }

    /** Returns after any traffic, or after this time. */
    void listen(long millis) {
        network.poll(millis, Time.SYSTEM.milliseconds());
    }

    @Override
    public void close() {
        network.close();
        metrics.close();
    }
}
