package io.starling.cli.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.RateLimiter;
import io.starling.cli.ingest.Leaders.Term;
import io.starling.cli.ingest.Leaders.View;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Keeps {@link Leaders} told of each broker's view, and the {@link Lag} of the ends, on a thread of its own. */
final class Canvass implements AutoCloseable {
    private static final Logger LOG = Logger.getLogger(Canvass.class.getName());

    private static final long ENDS_EVERY_NANOS = MILLISECONDS.toNanos(50);
    private static final int ENDS_A_VIEW = 2;

    private final BrokerLinks links;
    private final Topics topics;
    private final List<String> names;
    private final Leaders leaders;
    private final LogEnds ends;
    private final Lag lag;
    private final RateLimiter searches = RateLimiter.create(1);
    private Collection<Node> brokers = List.of();
    private volatile boolean closed;

    Canvass(BrokerLinks links, Topics topics, List<String> names, Leaders leaders, Lag lag) {
        this.links = links;
        this.topics = topics;
        this.names = names;
        this.leaders = leaders;
        this.lag = lag;
        ends = new LogEnds(links, leaders);
    }

    void start() {
        var thread = new Thread(this::run, "canvass");
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void close() {
        closed = true;
        topics.close();
    }

    private void run() {
        try (links) {
            while (!closed) {
                try {
                    findBrokers();
                    askAll();
                } catch (KafkaException failure) {
                    LOG.log(Level.FINE, "The brokers did not say who leads", failure);
                }
            }
        }
    }

    private void findBrokers() {
        Collection<Node> named = leaders.brokers();
        if (!named.isEmpty()) {
            brokers = named;
        } else if (searches.tryAcquire()) {
            try {
                brokers = topics.brokers();
            } catch (KafkaException failure) {
                LOG.log(Level.FINE, "No broker named the others, so the last ones are asked", failure);
            }
        }
    }

    private void askAll() {
        long askedNanos = System.nanoTime();
        int[] awaited = {0};
        for (Node broker : brokers) {
            boolean asked = links.ask(broker, new MetadataRequest.Builder(names, false), answer -> {
                leaders.onView(toView(broker, (MetadataResponse) answer, askedNanos));
                if (--awaited[0] == 0) {
                    leaders.compare(System.nanoTime());
                }
            });
            awaited[0] += asked ? 1 : 0;
        }
        for (int turn = 1; turn <= ENDS_A_VIEW; turn++) {
            ends.askFor(lag);
            long untilNanos = askedNanos + turn * ENDS_EVERY_NANOS;
            do {
                links.listen(Math.max(0, NANOSECONDS.toMillis(untilNanos - System.nanoTime())) + 1);
            } while (System.nanoTime() - untilNanos < 0);
        }
        leaders.compare(System.nanoTime());
    }

    private static View toView(Node broker, MetadataResponse answer, long askedNanos) {
        Map<TopicPartition, Term> terms = new HashMap<>();
        for (var topic : answer.topicMetadata()) {
            for (var each : topic.partitionMetadata()) {
                int epoch = answer.hasReliableLeaderEpochs() ? each.leaderEpoch.orElse(-1) : -1;
                terms.put(
                        each.topicPartition,
                        new Term(topic.topicId(), epoch, each.leaderId.orElse(-1), each.inSyncReplicaIds));
            }
        }
        return new View(broker, answer.brokers(), terms, askedNanos);
    }
}
