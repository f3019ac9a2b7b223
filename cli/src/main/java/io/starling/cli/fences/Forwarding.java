package io.starling.cli.fences;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Status;
import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.Outcome;
import io.starling.client.EventStream;
import io.starling.client.Fences;
import io.starling.client.StarlingException;
import io.starling.model.BadInput;
import io.starling.model.FenceRules;
import io.starling.server.api.guard.MeantCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delivers a channel at least once and in order. The cursor in the cluster moves only past what the sink has taken. */
public final class Forwarding {
    private static final Duration WAIT = Duration.ofSeconds(5);
    private static final long SAVE_NANOS = SECONDS.toNanos(1);
    private static final int SAVES_AWAITED = 3;
    private static final long FIRST_PAUSE_MS = 100;
    private static final long LONGEST_PAUSE_MS = 5_000;

    /** The token is not good enough, the space is gone, or the cursor is a former space's. */
    private static final Set<Status.Code> LASTING =
            Set.of(Status.Code.PERMISSION_DENIED, Status.Code.NOT_FOUND, Status.Code.INVALID_ARGUMENT);

    private final Fences fences;
    private final Consumer<String> log;
    private final Forwarder.Builder place;

    /** @param from where to begin, or null to go on from the stored cursor */
    public Forwarding(Fences fences, String name, String channel, @Nullable String from, Consumer<String> log) {
        this.fences = fences;
        this.log = log;
        place = Forwarder.newBuilder().setName(name).setChannel(channel);
        FenceRules.check(place.build());
        Optional<Forwarder> stored = stored(fences, name);
        if (from != null || stored.map(Forwarder::getRetired).orElse(true)) {
            place.setVersion(stored.map(Forwarder::getVersion).orElse(0L) + 1).setCursor(from == null ? "" : from);
        } else if (stored.orElseThrow().getChannel().equals(channel)) {
            place.mergeFrom(stored.orElseThrow());
        } else {
            throw BadInput.of("the forwarder %s reads another channel. Give another --name", BadInput.quote(name));
        }
    }

    public static void retire(Fences fences, String name) {
        Forwarder stored = stored(fences, name)
                .orElseThrow(() -> BadInput.of(
                        "the cluster has no forwarder %s; `starling status` lists the names", BadInput.quote(name)));
        retire(fences, stored);
    }

    /**
     * Moves the place that is stored under the former name, once, so that no other target of that name finds it. Nothing is
     * delivered between the two steps, so equal cursors show a move that was interrupted. A place that is still being saved is
     * another process's, and so may be another target's.
     */
    public static void rename(Fences fences, DefaultName names, String channel, Consumer<String> log)
            throws InterruptedException {
        Forwarder former = stored(fences, names.former())
                .filter(each -> !each.getRetired() && each.getChannel().equals(channel))
                .orElse(null);
        if (former == null) {
            return;
        }
        Optional<Forwarder> present = stored(fences, names.present());
        if (present.isEmpty()) {
            NANOSECONDS.sleep(SAVES_AWAITED * SAVE_NANOS);
            if (!stored(fences, names.former()).equals(Optional.of(former))) {
                log.accept("Another process forwards as " + names.former() + ", so its place is not taken over.");
                return;
            }
            saveOnce(fences, former.toBuilder().setName(names.present()), "renamed");
        }
        if (present.orElse(former).getCursor().equals(former.getCursor())) {
            retire(fences, former);
            log.accept("The forwarder " + names.former() + " is now called " + names.present() + ".");
        }
    }

    private static void retire(Fences fences, Forwarder stored) {
        saveOnce(fences, stored.toBuilder().setVersion(stored.getVersion() + 1).setRetired(true), "retired");
    }

    private static void saveOnce(Fences fences, Forwarder.Builder forwarder, String change) {
        FenceResult result = fences.save(forwarder.build()).join();
        if (!FenceLoad.isDone(result)) {
            throw new IllegalStateException("it was not " + change + ". Try again. " + result.getError());
        }
    }

    private static Optional<Forwarder> stored(Fences fences, String name) {
        return fences.forwarders().join().stream()
                .filter(each -> each.getName().equals(name))
                .findAny();
    }

    /** Returns how many events it has delivered, once it is stopped or has passed this snapshot. */
    public long run(Sink sink, long lastSnapshot, BooleanSupplier stopped) throws InterruptedException {
        long delivered = 0;
        long savedNanos = System.nanoTime() - SAVE_NANOS;
        boolean unsaved = false;
        try (EventStream events = fences.events(place.getChannel(), place.getCursor())) {
            if (hasCursor()) {
                saveStart(place.getCursor(), stopped);
            }
            for (long progress = 0; progress < lastSnapshot && !stopped.getAsBoolean(); ) {
                EventsFrame frame = next(events);
                if (frame != null && !hasCursor()) {
                    saveStart(frame.getStart(), stopped);
                }
                if (frame != null && deliver(sink, frame.getEventsList(), stopped, log)) {
                    delivered += frame.getEventsCount();
                    progress = frame.getProgress();
                    place.setCursor(frame.getCursor());
                    unsaved = true;
                }
                if (unsaved && System.nanoTime() - savedNanos >= SAVE_NANOS) {
                    unsaved = !save();
                    savedNanos = System.nanoTime();
                }
            }
        }
        if (unsaved && !save()) {
            log.accept("The next run will repeat some events.");
        }
        return delivered;
    }

    /** At the next run, "oldest" and "now" would be later places. */
    private boolean hasCursor() {
        return !Set.of(EventStream.OLDEST, EventStream.NOW).contains(place.getCursor());
    }

    private void saveStart(String cursor, BooleanSupplier stopped) throws InterruptedException {
        place.setCursor(cursor);
        while (!save() && !stopped.getAsBoolean()) {
            NANOSECONDS.sleep(SAVE_NANOS);
        }
        log.accept("Forwarding as " + place.getName() + ".");
    }

    private @Nullable EventsFrame next(EventStream events) throws InterruptedException {
        EventsFrame frame = events.next(WAIT);
        if (frame == null) {
            try {
                fences.forwarders().join();
                log.accept("No gateway gives events. Trying on.");
            } catch (CompletionException failure) {
                log.accept("No gateway gives events. Trying on: " + passing(failure));
            }
        }
        return frame;
    }

    /** Returns the cause in words, or throws if it would last. A recovered cluster is another one, and takes only a new run. */
    private static String passing(CompletionException failure) {
        if (!(failure.getCause() instanceof StarlingException cause)
                || LASTING.contains(cause.code())
                || String.valueOf(cause.getMessage()).contains(MeantCluster.ANOTHER)) {
            throw failure;
        }
        return String.valueOf(cause.getMessage());
    }

    /** Returns false if it was stopped first. */
    static boolean deliver(Sink sink, List<FenceEvent> events, BooleanSupplier stopped, Consumer<String> log)
            throws InterruptedException {
        long pauseMs = FIRST_PAUSE_MS;
        for (int done = 0; done < events.size(); ) {
            int count = Math.min(events.size() - done, sink.mostAtOnce());
            try {
                sink.deliver(events.subList(done, done + count));
                done += count;
                pauseMs = FIRST_PAUSE_MS;
            } catch (IOException failure) {
                if (stopped.getAsBoolean()) {
                    return false;
                }
                log.accept("Sending " + count + " events again in " + pauseMs + " ms: " + failure.getMessage());
                Thread.sleep(pauseMs);
                pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
            }
        }
        return true;
    }

    private boolean save() {
        String error;
        try {
            FenceResult result = fences.save(place.build()).join();
            if (result.getOutcome() == Outcome.SUPERSEDED && result.getVersion() > place.getVersion()) {
                throw new IllegalStateException("this forwarder has been retired, or started anew elsewhere");
            } else if (result.getOutcome() == Outcome.INVALID) {
                throw new BadInput(result.getError());
            } else if (FenceLoad.isDone(result) || result.getOutcome() == Outcome.SUPERSEDED) {
                return true;
            }
            error = result.getError();
        } catch (CompletionException failure) {
            error = passing(failure);
        }
        log.accept("The cursor was not saved: " + error);
        return false;
    }
}
