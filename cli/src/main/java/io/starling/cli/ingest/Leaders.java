package io.starling.cli.ingest;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.logging.Logger;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Compares what the brokers say of the partitions. A leader that is cut off from the controller never learns that it
 * has been replaced, and goes on answering. Its successor comes from its in-sync replicas, so it is known to lead only
 * as of the time at which all of those last knew of no later one. Any thread may call.
 */
final class Leaders {
    private static final Logger LOG = Logger.getLogger(Leaders.class.getName());

    static final long VIEW_HOLDS_NANOS = SECONDS.toNanos(3);

    /** A broker that hears the controller learns of a change much sooner. */
    static final long CUT_OFF_NANOS = SECONDS.toNanos(2);

    record Term(Uuid topicId, int epoch, int leader, List<Integer> inSync) {}

    /** What one broker knew when it was asked. */
    record View(Node broker, Collection<Node> brokers, Map<TopicPartition, Term> terms, long askedNanos) {}

    /** Where clients must start, so as not to meet a broker that is cut off. Each new need has another number. */
    record Detour(int number, String brokers) {}

    private final Lag lag;
    private final Map<Integer, View> views = new HashMap<>();
    private final Map<Integer, Long> outdatedSinceNanos = new HashMap<>();
    private final Set<Integer> avoided = new HashSet<>();
    private final Map<TopicPartition, Term> newest = new HashMap<>();
    private int detours;
    private @Nullable Detour detour;

    Leaders(Lag lag) {
        this.lag = lag;
    }

    synchronized void onView(View view) {
        views.put(view.broker.id(), view);
    }

    /** All that a broker has lately named. */
    synchronized Collection<Node> brokers() {
        Map<Integer, Node> brokers = new HashMap<>();
        views.values().stream()
                .sorted(Comparator.comparing(view -> !outdatedSinceNanos.containsKey(view.broker.id())))
                .forEach(view -> view.brokers.forEach(broker -> brokers.put(broker.id(), broker)));
        return brokers.values();
    }

    synchronized List<Node> answering() {
        return views.values().stream().map(View::broker).toList();
    }

    synchronized @Nullable Detour detour() {
        return detour;
    }

    /** These partitions by their latest leaders, without those whose leaders do not answer. */
    synchronized Map<Node, Map<TopicPartition, Term>> byLeader(Predicate<TopicPartition> wanted) {
        Map<Node, Map<TopicPartition, Term>> led = new HashMap<>();
        newest.forEach((partition, term) -> {
            View leader = views.get(term.leader);
            if (leader != null && wanted.test(partition)) {
                led.computeIfAbsent(leader.broker, none -> new HashMap<>()).put(partition, term);
            }
        });
        return led;
    }

    /** Tells the lag what the views so far confirm. */
    synchronized void compare(long nowNanos) {
        views.values().removeIf(view -> nowNanos - view.askedNanos > VIEW_HOLDS_NANOS);
        if (views.isEmpty()) {
            detour = null; // The brokers may have other addresses by now.
        }
        newest.clear();
        for (View view : views.values()) {
            view.terms.forEach((partition, term) ->
                    newest.merge(partition, term, (one, other) -> one.epoch < other.epoch ? other : one));
        }
        Map<TopicPartition, Lag.Leader> confirmed = new HashMap<>();
        newest.forEach((partition, term) -> confirmed.put(
                partition,
                new Lag.Leader(
                        Topics.Layout.toId(term.topicId),
                        term.epoch,
                        confirmedNanos(partition, term),
                        isOfTwoTopics(partition, term))));
        lag.onLeaders(confirmed);
        avoidOutdated();
    }

    private @Nullable Long confirmedNanos(TopicPartition partition, Term term) {
        View leader = views.get(term.leader);
        Term own = leader == null ? null : leader.terms.get(partition);
        if (leader == null || own == null || own.epoch != term.epoch) {
            return null;
        }
        long nanos = leader.askedNanos;
        for (int replica : own.inSync) {
            View view = views.get(replica);
            if (view == null) {
                return null;
            }
            nanos = view.askedNanos - nanos < 0 ? view.askedNanos : nanos;
        }
        return nanos;
    }

    /** Nothing says which of two topics of one name is the later. */
    private boolean isOfTwoTopics(TopicPartition partition, Term term) {
        return views.values().stream()
                .anyMatch(view ->
                        !view.terms.getOrDefault(partition, term).topicId.equals(term.topicId));
    }

    private void avoidOutdated() {
        outdatedSinceNanos.keySet().removeIf(id -> !views.containsKey(id) || !isOutdated(views.get(id)));
        avoided.retainAll(outdatedSinceNanos.keySet());
        views.forEach((id, view) -> {
            if (isOutdated(view)) {
                outdatedSinceNanos.putIfAbsent(id, view.askedNanos);
            }
        });
        String others = views.values().stream()
                .map(View::broker)
                .filter(broker -> !outdatedSinceNanos.containsKey(broker.id()))
                .map(broker -> Utils.formatAddress(broker.host(), broker.port()))
                .collect(joining(","));
        views.forEach((id, view) -> {
            long outdatedNanos = view.askedNanos - outdatedSinceNanos.getOrDefault(id, view.askedNanos);
            if (outdatedNanos >= CUT_OFF_NANOS && !others.isEmpty() && avoided.add(id)) {
                LOG.warning("Broker " + id + " does not learn what the others know. Going on with " + others + ".");
                detour = new Detour(++detours, others);
            }
        });
    }

    private boolean isOutdated(View view) {
        return newest.entrySet().stream().anyMatch(entry -> {
            Term first = view.terms.get(new TopicPartition(entry.getKey().topic(), 0));
            Term own = view.terms.get(entry.getKey());
            return first != null
                    && first.topicId.equals(entry.getValue().topicId)
                    && (own == null || own.epoch < entry.getValue().epoch);
        });
    }
}
