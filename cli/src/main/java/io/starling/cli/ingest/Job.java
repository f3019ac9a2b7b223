package io.starling.cli.ingest;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cli.ingest.Leaders.Detour;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResults;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnreleasedInstanceIdException;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code ingest}. It settles the topics and then reads in its group. It begins again when a topic changes or a
 * broker is cut off, since Kafka's clients stay with a broker for as long as it answers.
 */
public final class Job {
    private static final Logger LOG = Logger.getLogger(Job.class.getName());

    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final long SORTED_BATCH_BYTES = 1 << 20;

    private final Preflight found;
    private final KafkaOptions kafka;
    private final StarlingClient client;
    private final Destination destination;
    private final BooleanSupplier stopped;
    private final @Nullable OffsetSpec start;
    private final ClusterCalls calls;
    private final Bookmarks bookmarks;
    private final Allowance allowance;
    private final Lag lag = new Lag();
    private final Leaders leaders = new Leaders(lag);
    private final Ingest.Tally tally = new Ingest.Tally();
    private final Map<String, String> firstIds = new HashMap<>();
    private @Nullable Detour detour;
    private boolean wasInGroup;

    /** @param client must retry for {@link ClusterCalls#RETRY_FOR}, and stop at a failure */
    public Job(Preflight found, StarlingClient client, Destination destination, BooleanSupplier stopped)
            throws IOException {
        this.found = found;
        this.client = client;
        this.destination = destination;
        this.stopped = stopped;
        kafka = found.kafka();
        start = kafka.start();
        calls = new ClusterCalls(stopped);
        bookmarks = new Bookmarks(client.sources(), found::sourceOf, calls);
        allowance = new Allowance(client, destination.space());
    }

    /**
     * Returns what came of it, in words.
     *
     * @param live whether the topics are sources, for which results wait
     * @param sayBehind connects a client that is behind until it is closed
     */
    public String run(Supplier<StarlingClient> sayBehind, boolean live, boolean untilCaughtUp) throws IOException {
        List<String> topics = live ? kafka.topics : List.of();
        Map<String, String> lasting = Maps.toMap(topics, found::sourceOf);
        Map<String, String> passing = Maps.toMap(topics, found::passingSourceOf);
        Map<String, String> sources = untilCaughtUp ? passing : lasting;
        try (var vouching = new Vouching(sources, untilCaughtUp ? lasting : passing, lag, client, calls, sayBehind)) {
            readUntil(
                    vouching,
                    reader ->
                            stopped.getAsBoolean() || (untilCaughtUp && lag.hasReachedFirstEnds() && reader.isAtEnd()));
            bookmarks.awaitSaved();
            return tally.inWords();
        }
    }

    private void readUntil(Vouching vouching, Predicate<Reader> enough) throws IOException {
        try (var canvass = new Canvass(kafka.links(), kafka.topics(), kafka.topics, leaders, lag);
                BrokerLinks links = kafka.links()) {
            canvass.start();
            for (boolean done = false; !done && !stopped.getAsBoolean(); ) {
                detour = leaders.detour();
                KafkaOptions route = detour == null ? kafka : kafka.through(detour.brokers());
                try (Topics topics = route.topics()) {
                    Widths widths = settle(route, topics, links);
                    done = widths != null && readInGroup(route, topics, links, widths, vouching, enough);
                } catch (Widths.Outgrown | CancellationException changed) {
                    LOG.log(Level.FINE, "The topics are settled anew", changed);
                } catch (UnreleasedInstanceIdException taken) {
                    if (!wasInGroup) {
                        throw taken;
                    }
                    pause("Waiting for the group to miss this process's last consumer: " + taken.getMessage());
                }
            }
        } catch (Gap gap) {
            vouching.register(); // The space lacks records, even if this is the first run.
            throw gap;
        } catch (KafkaException failure) {
            throw kafka.inWords(failure);
        } catch (LinkageError failure) {
            throw KafkaOptions.withoutCodec(failure);
        }
    }

    /** Gives null if the brokers do not answer. A process that is refused here has taken no partition from others. */
    private @Nullable Widths settle(KafkaOptions route, Topics topics, BrokerLinks links) throws IOException {
        var settling = new Settling(
                topics,
                new StoredOffsets(topics, bookmarks, destination),
                () -> partitions(topics, new Lag()),
                new Stretches(route.loneConsumers(found.brokers()), new LogEnds(links, leaders)::now, this::heed),
                kafka.isolationLevel(),
                this::applyAll);
        try {
            return settling.settle(kafka.partitions);
        } catch (RetriableException failure) {
            pause("Waiting for the brokers: " + failure.getMessage());
            return null;
        }
    }

    /** Returns false if it must go on at other brokers. */
    private boolean readInGroup(
            KafkaOptions route,
            Topics topics,
            BrokerLinks links,
            Widths widths,
            Vouching vouching,
            Predicate<Reader> enough)
            throws IOException {
        var keys = new PollBudget();
        var values = new PollBudget();
        try (Producer<byte[], byte[]> producer = route.producer();
                Survey survey = new Survey(route::topics, lag, destination);
                var reader = new Reader(
                        route.consumer(keys, values, found.brokers()),
                        List.of(keys, values),
                        survey,
                        partitions(topics, lag),
                        new Holes(new Batches(links, leaders, kafka.isolationLevel())),
                        bookmarks,
                        widths,
                        new GrowthCheck(
                                widths,
                                lag,
                                new BrokerLayouts(links, leaders),
                                new KeyScout(links, leaders, topics, widths)))) {
            var ingest = new Ingest(reader, allowance, new BadRecords(producer, kafka.badTopic), client, tally);
            survey.start();
            reader.subscribe(kafka.topics, ingest.underWay());
            boolean done = ingest.runUntil(vouching, enough, this::isRerouted);
            wasInGroup = true;
            if (done && !stopped.getAsBoolean()) {
                vouching.end(); // While the lag is still kept up to date.
            }
            return done;
        } catch (Widths.Outgrown outgrown) {
            wasInGroup = true;
            throw outgrown;
        }
    }

    private Partitions partitions(Topics topics, Lag told) {
        return new Partitions(
                topics, kafka.group, start, told, new StoredOffsets(topics, bookmarks, destination), firstIds);
    }

    /** Only those that apply are counted, since the group reads all of them again. */
    private void applyAll(Iterator<Write> writes) {
        while (writes.hasNext()) {
            heed();
            List<Write> batch = new ArrayList<>();
            long most = allowance.records();
            for (long bytes = 0; writes.hasNext() && batch.size() < most && bytes < SORTED_BATCH_BYTES; ) {
                Write write = writes.next();
                batch.add(write);
                bytes += write.getSerializedSize();
            }
            var settled = new CompletableFuture<WriteResults>();
            client.write(batch, settled::complete);
            for (int index = 0; index < batch.size(); index++) {
                if (PolledBatch.finalOutcome(settled.join(), index) == Outcome.APPLIED) {
                    tally.counts.merge(Outcome.APPLIED, 1L, Long::sum);
                }
            }
        }
    }

    private boolean isRerouted() {
        return !Objects.equals(detour, leaders.detour());
    }

    private void heed() {
        if (stopped.getAsBoolean() || isRerouted()) {
            throw new CancellationException();
        }
    }

    private static void pause(String why) {
        LOG.warning(why);
        Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
}
