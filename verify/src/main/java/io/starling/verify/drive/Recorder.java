package io.starling.verify.drive;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.starling.client.StarlingClient;
import io.starling.verify.history.Event;
import io.starling.verify.history.Event.Kind;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Runs light traffic of every kind against a cluster, and records it. It goes on whatever happens to the cluster. */
public final class Recorder {
    private static final int TICK_MS = 100;
    private static final int LOOK_MS = 25;
    private static final int STATUS_MS = 250;
    private static final int REPLACE_MS = 400;
    private static final int NEW_MAP_MS = 4000;
    private static final long STALL_MICROS = 150_000;
    private static final long SETTLE_MICROS = 30_000_000;

    /** One object in this many writes through the Java client. */
    private static final int THROUGH_CLIENT = 4;

    /** Of the other writes, those that go as JSON: about ten a second. */
    private static final double HTTP_SHARE = 0.05;

    /** Of those, the ones that have filler before them. */
    private static final double FILLED_SHARE = 0.05;

    /** About two a second, which leaves most results fresh from level 7. */
    private static final double REFUSED_SHARE = 0.008;

    private static final int LONGEST_LATE_MS = 2000;

    private final Loop loop;
    private final Inputs inputs;
    private final Failover failover;
    private final FenceUser fences;
    private final List<Gateway> gateways = new ArrayList<>();
    private final List<GatewayWrites> routes = new ArrayList<>();
    private final List<Route> httpRoutes = new ArrayList<>();
    private final List<GatewayWatch> watches = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setDaemon(true).build());
    private final Troubles troubles;
    private final List<Mover> movers = new ArrayList<>();
    private long lookedMicros;

    private Recorder(Loop loop, Inputs inputs, StarlingClient client, Troubles troubles) {
        this.troubles = troubles;
        this.loop = loop;
        this.inputs = inputs;
        this.failover = new Failover(loop, client, inputs);
        this.fences = new FenceUser(loop, client.fences(), inputs, gateways);
    }

    /**
     * Records until {@code over}, reads everything back, and then removes its objects and fences.
     *
     * @param client for the share of the traffic that fails over; the caller closes it
     * @param byRoad whether it also has a road map, and queries by road
     * @param fleet the tag of its objects and the start of their ids, which nobody else in its space may use
     */
    public static void run(
            Target target,
            StarlingClient client,
            String fleet,
            Box box,
            long seed,
            Troubles troubles,
            boolean byRoad,
            BooleanSupplier over,
            Consumer<Event> history)
            throws IOException {
        MapUser map = byRoad ? new MapUser(client.maps(), fleet, box) : null;
        var inputs = new Inputs(seed, fleet, box, map);
        var recorder = new Recorder(new Loop(history), inputs, client, troubles);
        try {
            HttpClient http = target.http();
            for (String address : target.gateways()) {
                recorder.gateways.add(new Gateway(recorder.loop, target, http, address));
            }
            recorder.loop.execute(() -> recorder.start(over));
            if (map != null) {
                recorder.loop.execute(() -> recorder.loop.every(NEW_MAP_MS, map::replace));
            }
            recorder.loop.ended.join();
            client.write(recorder.movers.stream().map(Mover::lastRemoval).toList(), results -> {});
            recorder.fences.deleteAll();
        } finally {
            recorder.loop.stop();
            Optional.ofNullable(map).ifPresent(MapUser::delete);
            recorder.threads.shutdown();
            recorder.gateways.forEach(gateway -> gateway.channel.shutdownNow());
        }
    }

    private void start(BooleanSupplier over) {
        for (Gateway gateway : gateways) {
            routes.add(new GatewayWrites(gateway, failover));
            httpRoutes.add(new HttpWrites(
                    gateway, failover, threads, () -> inputs.chance(FILLED_SHARE) ? troubles.fillerLines() : 0));
            for (boolean overWebSocket : List.of(false, true)) {
                var watch = new GatewayWatch(gateway, inputs, overWebSocket);
                watches.add(watch);
                loop.every(TICK_MS, watch::tick);
            }
            var questions = new GatewayQuestions(gateway);
            loop.every(TICK_MS, () -> ask(gateway, questions));
        }
        for (int i = 0; i < Inputs.OBJECTS; i++) {
            boolean throughClient = i % THROUGH_CLIENT == 0;
            movers.add(new Mover(
                    loop,
                    inputs,
                    inputs.id(i),
                    () -> throughClient ? failover : anyRoute(),
                    failover::provesFirstWrites));
        }
        movers.forEach(Mover::start);
        fences.start(threads);
        lookedMicros = loop.nowMicros();
        loop.every(LOOK_MS, this::look);
        loop.every(TICK_MS, failover::query);
        loop.every(TICK_MS, failover::get);
        loop.every(REPLACE_MS, failover::replace);
        loop.every(REPLACE_MS, failover::queryAll);
        loop.every(STATUS_MS, failover::askStatus);
        when(over, this::settle);
    }

    private Route anyRoute() {
        if (troubles.refusals() && inputs.chance(REFUSED_SHARE)) {
            return new LateWrites(
                    loop, routes.get(inputs.random.nextInt(routes.size())), inputs.random.nextInt(LONGEST_LATE_MS));
        }
        return (inputs.chance(HTTP_SHARE) ? httpRoutes : routes).get(inputs.random.nextInt(routes.size()));
    }

    private void ask(Gateway gateway, GatewayQuestions questions) {
        gateway.askIfReady();
        gateway.query(inputs.chance(0.1 / gateways.size()) ? inputs.fleet() : inputs.query(), snapshot -> {});
        questions.ask(inputs.nearest(), inputs.nearest());
        gateway.get(inputs.anyId());
    }

    private void look() {
        long now = loop.nowMicros();
        if (now - lookedMicros > STALL_MICROS) {
            loop.record(Event.noted(Kind.STALL, "", lookedMicros, now, ""));
        }
        lookedMicros = now;
        failover.look();
    }

    private void settle() {
        loop.note(Kind.SETTLE, "", "");
        movers.forEach(Mover::stop);
        fences.settle();
        afterWrites(() -> readBack(snapshot -> await(loop.successes::lacking, this::removeObjects)));
    }

    /** A write brings out the events that its object is still owed, so none can be missed at the end. */
    private void removeObjects() {
        movers.stream().filter(Mover::isIdle).forEach(Mover::remove);
        afterWrites(() -> readBack(this::awaitEvents));
    }

    private void awaitEvents(long snapshot) {
        await(
                () -> fences.whoLacks(snapshot),
                () -> await(() -> loop.successes.lackingStatus(snapshot), () -> end("")));
    }

    /** Writes that stay open are judged as unknown. */
    private void afterWrites(Runnable action) {
        long deadline = loop.nowMicros() + SETTLE_MICROS;
        when(() -> movers.stream().allMatch(Mover::isIdle) || loop.nowMicros() > deadline, action);
    }

    private void readBack(LongConsumer withSnapshot) {
        var answeredAt = new AtomicLong();
        loop.every(STATUS_MS, () -> {
            if (answeredAt.get() == 0) {
                gateways.forEach(gateway -> gateway.query(inputs.fleet(), answeredAt::set));
            }
        });
        await(
                () -> answeredAt.get() == 0 ? Optional.of("no gateway answered at the end") : Optional.empty(),
                () -> withSnapshot.accept(answeredAt.get()));
    }

    /** Goes on when nothing is in the way any more. What stays in the way ends the run as inconclusive. */
    private void await(Supplier<Optional<String>> obstacle, Runnable action) {
        long deadline = loop.nowMicros() + SETTLE_MICROS;
        when(
                () -> obstacle.get().isEmpty() || loop.nowMicros() > deadline,
                () -> obstacle.get().ifPresentOrElse(this::end, action));
    }

    private void end(String obstacle) {
        routes.forEach(Route::giveUp);
        httpRoutes.forEach(Route::giveUp);
        watches.forEach(GatewayWatch::drop);
        failover.giveUp();
        loop.note(Kind.END, "", obstacle);
        loop.ended.complete(null);
    }

    private void when(BooleanSupplier condition, Runnable action) {
        if (condition.getAsBoolean()) {
            action.run();
        } else {
            loop.after(TICK_MS, () -> when(condition, action));
        }
    }
}
