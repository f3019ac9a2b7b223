package io.starling.cli.ingest;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.starling.client.Sources;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps a copy of the group's offsets in the cluster. Kafka drops those of a group that has been away for long, which
 * would then pass for a new one and skip what retention has deleted meanwhile. One thread uses it.
 */
class Bookmarks {
    private static final Logger LOG = Logger.getLogger(Bookmarks.class.getName());

    private static final Duration SAVE_EVERY = Duration.ofSeconds(2);
    private static final int MOST_IN_A_CALL = 2000;
    private static final Pattern TEXT = Pattern.compile("(\\S+) (\\d{1,9}) (\\d{1,18})(?: (\\d{1,9}))?");

    /** @param firstWidth how many partitions the topic had when the group began with it */
    record Bookmark(String topicId, int firstWidth, long offset, Optional<Integer> epoch) {
        String text() {
            return topicId + " " + firstWidth + " " + offset
                    + epoch.map(known -> " " + known).orElse("");
        }
    }

    private final Sources sources;
    private final UnaryOperator<String> sourceOfTopic;
    private final ClusterCalls calls;
    private Map<TopicPartition, Bookmark> sent = Map.of();
    private CompletableFuture<Void> saving = CompletableFuture.allOf();
    private long sentNanos = System.nanoTime() - SAVE_EVERY.toNanos();

    Bookmarks(Sources sources, UnaryOperator<String> sourceOfTopic, ClusterCalls calls) {
        this.sources = sources;
        this.sourceOfTopic = sourceOfTopic;
        this.calls = calls;
    }

    Map<TopicPartition, Bookmark> recall(String topic) {
        Map<TopicPartition, Bookmark> found = new HashMap<>();
        calls.await(() -> sources.bookmarks(sourceOfTopic.apply(topic))).forEach((partition, text) -> {
            Matcher parts = TEXT.matcher(text);
            if (parts.matches()) {
                found.put(
                        new TopicPartition(topic, partition),
                        new Bookmark(
                                parts.group(1),
                                Integer.parseInt(parts.group(2)),
                                Long.parseLong(parts.group(3)),
                                Optional.ofNullable(parts.group(4)).map(Integer::valueOf)));
            }
        });
        return found;
    }

    boolean isDue() {
        return saving.isDone() && System.nanoTime() - sentNanos >= SAVE_EVERY.toNanos();
    }

    /** Sends those that have changed, once the last ones have had their answer. */
    void save(Map<TopicPartition, Bookmark> present) {
        awaitSaved();
        Map<String, Map<Integer, String>> changed = new HashMap<>();
        present.forEach((partition, bookmark) -> {
            if (!bookmark.equals(sent.get(partition))) {
                changed.computeIfAbsent(partition.topic(), none -> new HashMap<>())
                        .put(partition.partition(), bookmark.text());
                sentNanos = System.nanoTime();
            }
        });
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        changed.forEach((topic, texts) -> {
            for (List<Integer> some : Iterables.partition(texts.keySet(), MOST_IN_A_CALL)) {
                answers.add(sources.saveBookmarks(
                        sourceOfTopic.apply(topic), Maps.toMap(some, partition -> texts.getOrDefault(partition, ""))));
            }
        });
        sent = present;
        saving = CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
    }

    /** One that is not saved only leaves an earlier one in its place, so a cluster that is away is no error. */
    void awaitSaved() {
        try {
            saving.join();
        } catch (CompletionException failure) {
            LOG.log(Level.FINE, "The cluster has not saved the offsets", ClusterCalls.passing(failure));
            sent = Map.of();
        }
    }
}
