package io.starling.bench.load;

import io.starling.bench.city.City;
import io.starling.bench.measure.Timeline;
import io.starling.bench.oracle.Evidence;
import io.starling.bench.oracle.Promises;
import io.starling.bench.plan.Plan;
import io.starling.bench.record.Measurements;
import io.starling.bench.roads.CityMaps;
import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plays one part of a city's load against a cluster, once: it warms up, measures, and counts the fleet. */
public final class Load implements AutoCloseable {
    private static final int REPORTS_PER_CLIENT = 1_100_000;

    /** One would do for plain reports, but not for long ids and many tags, nor for the backlog after a pause. */
    private static final int REPORTERS_PER_CLIENT = 3;

    private static final int SEATS_PER_USHER = 110_000;
    private static final int MOST_BYTES_PER_REPORT = 330;
    private static final double LEAST_CHECKS_PER_SECOND = 500;
    private static final double MOST_CHECKS_PER_SECOND = 4000;
    private static final double CHECKS_PER_RUN = 14_000;

    /** The parts' clocks may be this far apart. */
    private static final int SKEW_SECONDS = 5;

    private static final int SETTLE_SECONDS = 10;

    private final City city;
    private final Plan plan;
    private final Part part;
    private final Evidence evidence;
    private final ProbeLanes lanes = new ProbeLanes();
    private final LibraryCpu library = new LibraryCpu();
    private final Timeline timeline = new Timeline();
    private final StarlingClient client;
    private final @Nullable FenceKeeper fences;

    /** A client has one thread for writes, so a large fleet reports through several. */
    private final List<StarlingClient> writers;

    /** For marks and repeated reports, which would otherwise hold up new reports of their objects in the library. */
    private final StarlingClient sideWriter;

    private final List<CompletableFuture<Void>> players = new ArrayList<>();
    private volatile @Nullable Clock clock;
    private volatile boolean cutShort;
    private int batch = 1;
    private boolean replacesMap;

    /** Adds what the load needs to the options, and connects. */
    public Load(City city, Part part, ClientOptions options, Evidence evidence) {
        this.city = city;
        this.plan = city.plan();
        this.part = part;
        this.evidence = evidence;
        client = StarlingClient.connect(options.name("bench")
                .executor(Runnable::run)
                .maxPendingBytes(Outcomes.MOST_UNANSWERED * MOST_BYTES_PER_REPORT)
                .concurrentListeners(true)
                .progressListener(progress -> library.callBack(() -> lanes.observeOwn(progress, System.nanoTime()))));
        fences = city.traits().fences.isEmpty() ? null : new FenceKeeper(city, part, client.fences(), evidence);
        double peakRate = city.fleet().timetable().peakRate() / part.count();
        boolean writesAside = city.traits().repeatedShare > 0 || city.traits().marksPerSecond > 0;
        sideWriter = writesAside ? StarlingClient.connect(options) : client;
        writers = Stream.generate(() -> StarlingClient.connect(options))
                .limit(1 + (int) (peakRate / REPORTS_PER_CLIENT))
                .toList();
    }

    /** Waits until the cluster answers and holds nothing in the city, and stores the fences and the map. */
    public void prepare(Consumer<String> progress) throws IOException {
        RollCall.awaitEmptyCity(client, city, progress);
        if (fences != null) {
            fences.put(progress);
        }
        if (city.traits().byRoad) {
            progress.accept("Putting the map");
            putMap(0);
        }
    }

    /** Has the road map replaced when a third of the measured time has gone. Call it before the run. */
    public Load replacingMap(boolean replaces) {
        if (replaces && !city.traits().byRoad) {
            throw new IllegalArgumentException("--replace-map needs a scenario by road");
        }
        replacesMap = replaces && part.isFirst();
        if (replacesMap) {
            city.maps().edition(1); // Making it takes seconds.
        }
        return this;
    }

    private void putMap(int edition) {
        client.maps()
                .put(CityMaps.NAME, city.maps().edition(edition).streets().map.file())
                .join();
    }

    /** Has the one-shot queries asked so many at a time. Call it before the run. */
    public Load askingInBatches(int queries) {
        batch = Math.max(1, queries);
        return this;
    }

    /** The measures so far. */
    public Timeline timeline() {
        return timeline;
    }

    /**
     * Calls the stadium's crowd, or sends it home, in a plan whose crowd is on call.
     *
     * @return whether it now heads for the stadium
     */
    public boolean turnCrowd() {
        Clock running = clock;
        // Reports are derived half a second ahead at most, so none exists yet for a second from now.
        return city.stadium().turn((running == null ? 0 : running.now()) + 1);
    }

    /** Ends the measured time with this second. */
    public void cutShort() {
        cutShort = true;
    }

    /**
     * Plays the load.
     *
     * @param startMillis when the warm-up begins, on this machine's clock
     * @param eachSecond hears of each second that has ended
     */
    public Measurements run(long startMillis, IntConsumer eachSecond) {
        Clock time = new Clock(startMillis);
        clock = time;
        Stage stage = new Stage(
                city,
                part,
                client,
                time,
                timeline,
                evidence,
                new Promises(evidence),
                library,
                new Borders(city.fleet()));
        Subscribers subscribers = new Subscribers(stage, lanes);
        Outcomes outcomes = new Outcomes(stage);
        Reporters reporters =
                new Reporters(stage, outcomes, subscribers.probes, fences == null ? acks -> {} : fences.oracle::put);
        OneShots oneShots = new OneShots(stage, 0.25 * checksPerSecond(), batch);
        Inspector inspector = new Inspector(stage, subscribers, 0.75 * checksPerSecond());
        int reporterCount = REPORTERS_PER_CLIENT * writers.size();
        for (int i = 0; i < reporterCount; i++) {
            int lane = i;
            start("reports-" + i, () -> reporters.run(writers.get(lane % writers.size()), lane, reporterCount));
        }
        if (city.traits().repeatedShare > 0) {
            start("repeats", () -> reporters.repeat(sideWriter));
            start("late-tags", new LateTags(stage, sideWriter)::run);
        }
        if (city.traits().marksPerSecond > 0) {
            start("dispatcher", () -> new Dispatcher(stage, outcomes, subscribers.probes).run(sideWriter, client));
        }
        if (fences != null) {
            fences.start(stage);
        }
        int ushers = 1 + subscribers.places() / SEATS_PER_USHER;
        for (int i = 0; i < ushers; i++) {
            start("watches-" + i, new Usher(stage, subscribers, i, ushers)::run);
        }
        if (replacesMap) {
            start("map", () -> {
                if (time.await(plan.warmupSeconds() + plan.seconds() / 3.0)) {
                    putMap(1);
                }
            });
        }
        start("one-shots", oneShots::run);
        start("inspector", inspector::run);
        start("bookkeeper", () -> keepBooks(time, subscribers));

        Measurements.Builder measurements = Measurements.newBuilder().setStartMillis(startMillis);
        int seconds = 0;
        try {
            Costs costs = new Costs(stage);
            while (seconds < plan.endSecond() && !cutShort && time.await(seconds + 1)) {
                costs.book(seconds);
                eachSecond.accept(seconds++);
            }
            // The last operations must not have an idle cluster to themselves.
            time.await(seconds + (part.count() > 1 ? SKEW_SECONDS : 0.5));
            measurements.setStatus(costs.newestStatus());
            outcomes.endAckGap();
        } finally {
            time.stop();
            players.forEach(CompletableFuture::join);
        }
        settle(time, () -> outcomes.isSettled() && oneShots.isSettled() && lanes.isSettled(), SETTLE_SECONDS);
        if (fences != null) {
            long written = stage.promises().newestSeen();
            settle(time, () -> fences.hasRead(written), SETTLE_SECONDS);
            fences.stopReading(written);
        }
        List<Subscriber> remaining = subscribers.all();
        remaining.forEach(subscriber -> subscriber.onStale(false));
        measurements.addAllSeconds(timeline.encode(seconds));
        inspector.sampleLargeResults();
        remaining.forEach(Subscriber::end);
        settle(time, () -> part.count() == 1, SKEW_SECONDS);
        RollCall.countFleet(client, city, part, evidence);
        if (fences != null) {
            measurements.setEventsChecked(fences.oracle.finish());
        }
        return measurements.build();
    }

    /** How many answers all parts together offer the oracle. */
    private double checksPerSecond() {
        double needed = CHECKS_PER_RUN / (plan.seconds() + plan.warmupSeconds() / 2.0) / evidence.wantedShare();
        return Math.max(LEAST_CHECKS_PER_SECOND, Math.min(MOST_CHECKS_PER_SECOND, needed));
    }

    private void keepBooks(Clock time, Subscribers subscribers) {
        for (double last = 0; time.await(last + 0.002); ) {
            double now = Math.min(time.now(), Timeline.endOfTenth(last));
            subscribers.book(last, now);
            lanes.observeStrays();
            last = now;
        }
    }

    private void settle(Clock time, BooleanSupplier isSettled, int mostSeconds) {
        double giveUp = time.now() + mostSeconds;
        while (!isSettled.getAsBoolean() && time.now() < giveUp) {
            lanes.observeStrays();
            LockSupport.parkNanos(2_000_000);
        }
    }

    /** A player that fails ends the run, which then throws its failure. */
    private void start(String name, Runnable player) {
        players.add(spawn(name, player).whenComplete((done, failure) -> {
            if (failure != null) {
                cutShort();
            }
        }));
    }

    static CompletableFuture<Void> spawn(String name, Runnable task) {
        return CompletableFuture.runAsync(task, run -> new Thread(run, "bench-" + name).start());
    }

    @Override
    public void close() {
        if (fences != null) {
            fences.close();
        }
        writers.forEach(StarlingClient::close);
        sideWriter.close();
        client.close();
    }
}
