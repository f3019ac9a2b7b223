package io.starling.benchmarks.spaces;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Query;
import io.starling.api.v1.Question;
import io.starling.api.v1.Space;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.bench.PlanOptions;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Seats;
import io.starling.bench.city.Timetable;
import io.starling.bench.plan.Stretch;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.model.SpaceRules;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Plays a city whose objects and queries are divided among many fleets, and prints what the cluster spends on it. */
@Command(name = "benchmarks/spaces many")
public final class ManyFleets implements Callable<Integer> {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int REPORTS_PER_THREAD = 600_000;

    enum Division {
        /** Each fleet has a space, and so streams of its own. */
        SPACES,
        /** Each fleet has a tag, and streams of its own. */
        TAGS,
        /** Each fleet has a tag, and all share one stream of each kind to each gateway. */
        SHARED
    }

    @Option(names = "--server", required = true)
    private String server = "";

    @Option(names = "--fleets")
    private int fleets = 1000;

    @Option(names = "--by")
    private Division division = Division.SPACES;

    @Mixin
    private PlanOptions planOptions = new PlanOptions();

    private final FleetStreams.Tally tally = new FleetStreams.Tally();
    private final List<FleetStreams> streams = new ArrayList<>();
    private final Set<FleetStreams> unflushed = new LinkedHashSet<>();

    /** For each seat its next step: the millisecond in the high half, and the seat in the low one. */
    private final LongHeapPriorityQueue steps = new LongHeapPriorityQueue();

    private int[] occupants = {};
    private long oneShots;

    public static void main(String[] args) {
        System.exit(new CommandLine(new ManyFleets())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException {
        City city = City.build(planOptions.toPlan(0));
        try (var admin = StarlingClient.connect(server)) {
            connect(admin);
            occupants = new int[city.seats().count()];
            for (int seat = 0; seat < occupants.length; seat++) {
                stepAt(city.seats().stay(seat).from(), seat);
            }
            long startNanos = System.nanoTime();
            int lanes = 1 + (int) (city.fleet().timetable().peakRate() / REPORTS_PER_THREAD);
            for (int i = 0; i < lanes; i++) {
                int lane = i;
                var thread = new Thread(() -> report(city.fleet(), startNanos, lane, lanes), "reports-" + lane);
                thread.setDaemon(true);
                thread.start();
            }
            play(city, startNanos, city.plan().warmupSeconds());
            tally.reset();
            CompletableFuture<ClusterStatus> before = admin.status();
            play(city, startNanos, city.plan().endSecond());
            double seconds = city.plan().seconds();
            System.out.printf(
                    Locale.ROOT,
                    "%s: %.2f server cores, %.0f reports/s applied, %.0f frames/s, %.2f%% stale, %.1f MB/s of results, %d failures%n",
                    division,
                    (cpuMicros(admin.status().join()) - cpuMicros(before.join())) / 1e6 / seconds,
                    tally.applied.sum() / seconds,
                    tally.frames.sum() / seconds,
                    100.0 * tally.staleFrames.sum() / tally.frames.sum(),
                    tally.resultBytes.sum() / 1e6 / seconds,
                    tally.failures.sum());
            var wrong = CompletableFuture.supplyAsync(() -> IntStream.range(0, Math.min(50, fleets))
                    .filter(fleet -> !isWhole(city, fleet))
                    .count());
            while (!wrong.isDone()) {
                play(city, startNanos, (System.nanoTime() - startNanos) / 1e9 + 0.1);
            }
            System.out.println(wrong.join() + " of the fleets that were counted have the wrong size");
            return wrong.join() == 0 ? 0 : 1;
        }
    }

    private void connect(StarlingClient admin) {
        List<ManagedChannel> gateways = admin.status().join().getNodesList().stream()
                .filter(node -> !node.getStandby())
                .map(node -> Grpc.newChannelBuilder(node.getApi(), InsecureChannelCredentials.create())
                        .directExecutor()
                        .build())
                .toList();
        if (division == Division.SPACES) {
            IntStream.range(0, fleets)
                    .mapToObj(fleet -> admin.spaces()
                            .put(Space.newBuilder().setName(name(fleet)).build()))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        for (int fleet = 0; fleet < fleets; fleet++) {
            streams.add(
                    division == Division.SHARED && fleet >= gateways.size()
                            ? streams.get(fleet % gateways.size())
                            : new FleetStreams(
                                    gateways.get(fleet % gateways.size()),
                                    division == Division.SPACES ? name(fleet) : SpaceRules.DEFAULT,
                                    tally));
        }
    }

    private void play(City city, long startNanos, double until) {
        for (double now = 0; now < until; LockSupport.parkNanos(TICK_NANOS)) {
            now = (System.nanoTime() - startNanos) / 1e9;
            ask(city, now);
            unflushed.forEach(FleetStreams::flush);
            unflushed.clear();
        }
    }

    /** Sends every n-th batch when it is due, for ever. */
    private void report(Fleet all, long startNanos, int lane, int lanes) {
        Timetable timetable = all.timetable();
        var fix = new Fix();
        var reports = WriteRequest.newBuilder();
        for (long slicesSent = lane; ; slicesSent += lanes) {
            int slice = (int) (slicesSent % timetable.slices());
            int round = (int) (slicesSent / timetable.slices());
            long dueNanos = startNanos + (long) (1e9 * timetable.dueTime(slice, round));
            while (System.nanoTime() < dueNanos) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            for (int object = timetable.firstOf(slice);
                    round >= timetable.firstRound(slice) && object < timetable.firstOf(slice + 1);
                    object++) {
                all.reportOfRound(object, round, fix);
                int fleet = fleetOf(object, all);
                reports.addWrites(Write.newBuilder()
                        .setIdBytes(all.ids().of(object))
                        .setSeq(round)
                        .setLon(fix.lonE7 / 1e7)
                        .setLat(fix.latE7 / 1e7)
                        .setSpeed(fix.speed)
                        .setHeading(fix.heading)
                        .setTtlSeconds(timetable.ttlSeconds(slice))
                        .setTags(Tags.newBuilder()
                                .addAllValues(all.labels().tagsOf(fix))
                                .addAllValues(tags(fleet))));
                if (object + 1 == timetable.firstOf(slice + 1) || fleetOf(object + 1, all) != fleet) {
                    streams.get(fleet).send(reports);
                }
            }
        }
    }

    private void ask(City city, double now) {
        Seats seats = city.seats();
        while (!steps.isEmpty() && (double) (steps.firstLong() >> Integer.SIZE) < now * 1e3) {
            int seat = (int) steps.dequeueLong();
            occupants[seat] += seats.changesHands(seat, now) ? 1 : 0;
            var question = seats.standing(seat, occupants[seat], now);
            use(seat % fleets)
                    .ops
                    .addOps(WatchOp.newBuilder()
                            .setWatch(Watch.newBuilder()
                                    .setName("seat-" + seat)
                                    .setMoves(question.moves())
                                    .setQuery(own(question.query(), seat % fleets))));
            stepAt(Math.max(now + 1e-3, seats.nextStep(seat, now)), seat);
        }
        for (; (double) oneShots < now * seats.oneShotsPerSecond(); oneShots++) {
            int fleet = (int) (oneShots % fleets);
            if (city.plan().queryShareAt(now) == 1) {
                use(fleet)
                        .asked
                        .addQuestions(Question.newBuilder()
                                .setQuery(own(seats.oneShot(oneShots, now).query(), fleet)));
            }
        }
    }

    private boolean isWhole(City city, int fleet) {
        Query everywhere = Queries.within(-180, -90, 180, -90, 180, 90, -180, 90, -180, -90)
                .setCount(true)
                .build();
        long size = IntStream.range(0, city.fleet().size())
                .filter(object -> fleetOf(object, city.fleet()) == fleet)
                .count();
        return streams.get(fleet).blocking.query(own(everywhere, fleet)).next().getCount() == size;
    }

    private void stepAt(double seconds, int seat) {
        if (seconds < Stretch.NEVER) {
            steps.enqueue((long) Math.ceil(seconds * 1e3) << Integer.SIZE | seat);
        }
    }

    private FleetStreams use(int fleet) {
        unflushed.add(streams.get(fleet));
        return streams.get(fleet);
    }

    private int fleetOf(int object, Fleet all) {
        return (int) ((long) object * fleets / all.size());
    }

    private Query own(Query query, int fleet) {
        return query.toBuilder()
                .setFilter(query.getFilter().toBuilder().addAllAll(tags(fleet)))
                .build();
    }

    private List<String> tags(int fleet) {
        return division == Division.SPACES ? List.of() : List.of(name(fleet));
    }

    private static String name(int fleet) {
        return "fleet-" + fleet;
    }

    private static long cpuMicros(ClusterStatus status) {
        return status.getNodesList().stream()
                .mapToLong(NodeStatus::getCpuMicros)
                .sum();
    }
}
