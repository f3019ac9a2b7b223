package io.starling.cli.trace;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResults;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends the writes of a long job and counts their outcomes. The first that the cluster does not take ends the job. */
public final class Tally {
    /** Enough to keep a cluster busy, and few enough that a job as fast as it can go does not overload it. */
    private static final int MAX_UNSETTLED = 50_000;

    private final StarlingClient client;
    private final boolean endsAtInvalid;
    private final Semaphore room = new Semaphore(MAX_UNSETTLED);
    private final Map<Outcome, Long> counts = new EnumMap<>(Outcome.class);
    private @Nullable String failure;
    private @Nullable String firstInvalid;

    public Tally(StarlingClient client) {
        this(client, true);
    }

    public Tally(StarlingClient client, boolean endsAtInvalid) {
        this.client = client;
        this.endsAtInvalid = endsAtInvalid;
    }

    /** Sends writes. For a message, {@code origin} says where the one at an index came from. */
    public void write(List<Write> writes, IntFunction<String> origin) {
        write(writes, origin, results -> {});
    }

    /** The same, and {@code settled} has seen the outcomes by the time that {@link #finish} returns. */
    public void write(List<Write> writes, IntFunction<String> origin, Consumer<WriteResults> settled) {
        int weight = Math.min(writes.size(), MAX_UNSETTLED);
        room.acquireUninterruptibly(weight);
        throwIfFailed();
        client.write(writes, results -> {
            count(results, origin);
            settled.accept(results);
            room.release(weight);
        });
    }

    public synchronized long settled() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Waits for the remaining outcomes, and returns them all in words. */
    public String finish() {
        room.acquireUninterruptibly(MAX_UNSETTLED);
        throwIfFailed();
        return inWords();
    }

    /** Names it and its cause. */
    synchronized Optional<String> firstInvalid() {
        return Optional.ofNullable(firstInvalid);
    }

    synchronized void fail(String cause) {
        if (failure == null) {
            failure = cause;
        }
    }

    private synchronized void count(WriteResults results, IntFunction<String> origin) {
        for (int index = 0; index < results.size(); index++) {
            Outcome outcome = results.outcome(index);
            counts.merge(outcome, 1L, Long::sum);
            boolean ends = outcome == Outcome.REFUSED
                    || outcome == Outcome.UNKNOWN
                    || (outcome == Outcome.INVALID && endsAtInvalid);
            if (ends && failure == null) {
                failure = describe(results, index, origin);
            } else if (outcome == Outcome.INVALID && firstInvalid == null) {
                firstInvalid = describe(results, index, origin);
            }
        }
    }

    private static String describe(WriteResults results, int index, IntFunction<String> origin) {
        return origin.apply(index) + " was " + word(results.outcome(index)) + ": "
                + results.get(index).error();
    }

    private synchronized void throwIfFailed() {
        if (failure != null) {
            throw new IllegalStateException(failure + " (until then: " + inWords() + ")");
        }
    }

    private synchronized String inWords() {
        if (counts.isEmpty()) {
            return "no writes";
        }
        return counts.entrySet().stream()
                .map(entry -> entry.getValue() + " " + word(entry.getKey()))
                .collect(Collectors.joining(", "));
    }

    private static String word(Outcome outcome) {
        return outcome.name().toLowerCase(Locale.ROOT);
    }
}
