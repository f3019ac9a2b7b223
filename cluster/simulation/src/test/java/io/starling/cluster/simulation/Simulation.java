package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.DeletionCheck;
import io.starling.cluster.port.Reply;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.Watchdog;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Cluster.Gateway;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.cluster.wire.Envelope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed: a cluster under load, a few bouts of faults, proof that it serves again, and the oracle's verdict. */
final class Simulation {
    /** So many seeds have no fields, as many that follow do, and so on. */
    static final long SEEDS_WITHOUT_FIELDS = 10_000;

    /** The seeds from this one on have {@link FurtherInputs}, unless they begin at an earlier level. */
    static final long FIRST_SEED_ASKING_FURTHER = 100_000_000;

    /** The seeds from this one on have {@link RoadInputs} as well. */
    static final long FIRST_SEED_BY_ROAD = 200_000_000;

    /** The seeds from this one on have {@link ScarceTags} in place of roads. */
    static final long FIRST_SEED_WITH_MIRRORS = 300_000_000;

    /** What a run did. Equal summaries mean equal runs. */
    record Summary(
            long fingerprint,
            long simulatedMillis,
            int writes,
            int answers,
            int resultsPastLateWrites,
            int regions,
            int faults,
            long placingsInMirrors,
            long changeovers) {}

    private static final List<Integer> SIZES = List.of(1, 2, 3, 3, 3, 3, 3, 4, 4, 5, 5, 7);
    private static final int LARGE = 12;

    /** A large cluster takes as long to simulate as fifteen small ones. */
    private static final int SEEDS_PER_LARGE = 100;

    /** A write that is given up makes results stale for 10 s, in which no claim of freshness can be judged. */
    private static final int SEEDS_PER_GIVING_UP = 8;

    private static final int SEEDS_PER_SPACES = 5;

    /** Of CPU time. */
    private static final Duration LONGEST_TURN = Duration.ofSeconds(20);

    private static final long RECOVERY_NANOS = millis(20_000);

    /** A node is removed after 8 s of silence, which a new leader counts from its election. */
    private static final long REMOVAL_NANOS = millis(9_000);

    private final long seed;
    private final boolean hasOutages;
    private final Moment.@Nullable Kind aim;
    private final World world;
    private final SplittableRandom random;
    private final Cluster cluster;
    private final Inputs inputs;
    private final History history;
    private final Writers writers;
    private final Readers readers;
    private final Faults faults;
    private final List<Rider> riders = new ArrayList<>();
    private final List<Tenant> tenants = new ArrayList<>();
    private final List<String> log = new ArrayList<>();
    private final Moments moments;
    private final Digests digests = new Digests();
    private final Keepers keepers = new Keepers();
    private final List<SpreadCheck> spreadChecks = new ArrayList<>();
    private final @Nullable LibraryRider libraryRider;
    private final @Nullable FenceUsers fences;
    private final @Nullable RoadInputs roads;
    private boolean loaded = true;
    private boolean hasOnlyLateWrites;

    Simulation(long seed) {
        this(seed, (from, to, message) -> message, null, Level.ofThisRelease());
    }

    /** A cluster of five or seven, whose every bout is an ambush that starts at this kind of moment. */
    Simulation(long seed, Moment.Kind aim) {
        this(seed, (from, to, message) -> message, aim, Level.ofThisRelease());
    }

    /** The tap may plant a bug, by rewriting messages. */
    Simulation(long seed, Network.Tap tap) {
        this(seed, tap, null, Level.ofThisRelease());
        world.beforeRemoval = (node, file) -> {}; // The checks of what clients see must find it.
    }

    /** A cluster that has faults at the level before the newest, during its upgrade, and after that. */
    static Simulation upgrading(long seed) {
        return new Simulation(seed, (from, to, message) -> message, null, Level.oldestOf(Level.ofThisRelease()));
    }

    /** A cluster of seven or eight in three zones, whose only trouble is {@link Outages}. */
    static Simulation repairing(long seed) {
        return new Simulation(seed, (from, to, message) -> message, null, Level.ofThisRelease(), true);
    }

    private Simulation(long seed, Network.Tap tap, Moment.@Nullable Kind aim, int level) {
        this(seed, tap, aim, level, false);
    }

    private Simulation(long seed, Network.Tap tap, Moment.@Nullable Kind aim, int level, boolean hasOutages) {
        this.hasOutages = hasOutages;
        this.aim = aim;
        this.seed = seed;
        world = new World(seed);
        random = world.random().split();
        Network.Tap loads = random.nextInt(4) == 0 ? new RestlessLoads(world) : (from, to, message) -> message;
        if (random.nextBoolean()) {
            world.network().delay(millis(1) / 4, millis(random.nextInt(1, 5))); // As between zones.
        }
        moments = new Moments(world);
        var deletions = new DeletionCheck(world, this::nodes);
        world.network().tap((from, to, message) -> {
            message.getCuts().getSteps().getStepsList().forEach(deletions::onStep);
            observe(to, message);
            Envelope passed = tap.pass(from, to, loads.pass(from, to, moments.pass(from, to, message)));
            // A planted bug stands for a lying disk, which is for the other checks to find.
            spreadChecks.forEach(check -> check.observe(from.node(), passed == null ? message : passed));
            return passed;
        });
        int size = random.nextInt(SEEDS_PER_LARGE) == 0 ? LARGE : SIZES.get(random.nextInt(SIZES.size()));
        ScarceTags scarce = seed >= FIRST_SEED_WITH_MIRRORS ? new ScarceTags(seed) : null;
        cluster = hasOutages
                ? new Cluster(world, 7 + random.nextInt(2), 1)
                : new Cluster(
                        world,
                        aim == null ? size : 5 + 2 * random.nextInt(2),
                        new Releases(level),
                        scarce == null ? MirrorLimits::forHeap : heapBytes -> scarce.limits());
        spreadChecks.addAll(cluster.spreadChecks);
        world.beforeRemoval = deletions::beforeRemoval;
        inputs = new Inputs(world.random().split());
        inputs.fields = seed / SEEDS_WITHOUT_FIELDS % 2 == 0 ? FieldInputs.NONE : new FieldInputs(seed);
        inputs.scarce = scarce;
        roads = seed >= FIRST_SEED_BY_ROAD && scarce == null ? new RoadInputs(seed) : null;
        if (roads != null) {
            inputs.askByRoad(roads);
        }
        if (seed >= FIRST_SEED_ASKING_FURTHER) {
            inputs.askFurther(seed);
        }
        history = new History(
                world,
                Stream.concat(inputs.ids.stream(), FenceWriters.IDS.stream()).toList());
        fences = seed % 2 == 0 ? null : new FenceUsers(cluster, history, inputs.fields);
        StarlingClient library = random.nextBoolean()
                ? null
                : cluster.connect(servers -> ClientOptions.servers(servers)
                        .retryFor(Duration.ofMillis(random.nextInt(4) * 700L))
                        .timeout(Duration.ofSeconds(2)));
        libraryRider = library == null ? null : new LibraryRider(library, world, inputs, history);
        writers = new Writers(cluster, inputs, history, library);

        writers.givesUp = seed % SEEDS_PER_GIVING_UP == 0 || seed % (SEEDS_PER_GIVING_UP + 1) == 0;
        readers = new Readers(world, inputs, history);
        faults = new Faults(cluster, this::note);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            riders.add(new Rider(cluster, inputs, history));
        }
        if (seed % SEEDS_PER_SPACES == 1) {
            tenants.addAll(List.of(
                    new Tenant(cluster, "rides", inputs.fields, scarce),
                    new Tenant(cluster, "couriers", inputs.fields, scarce)));
        }
    }

    /** The seed picks the senders' habit. Otherwise they fail over. */
    Simulation withAnyHabit() {
        writers.habit = List.of(Habit.values()).get((int) (seed % Habit.values().length));
        return this;
    }

    /** Its only trouble is late writes, of which it has many. */
    Simulation withOnlyLateWrites() {
        hasOnlyLateWrites = true;
        return this;
    }

    /** Throws an {@link AssertionError} whose cause is the first thing that went wrong. */
    Summary run() {
        try {
            int writes = Watchdog.watch(world, LONGEST_TURN, this::play);
            return new Summary(
                    world.fingerprint(),
                    world.nanos() / 1_000_000,
                    writes,
                    history.judge()
                            + tenants.stream().mapToInt(Tenant::judge).sum()
                            + (fences == null ? 0 : fences.judge()),
                    history.resultsPastLateWrites(),
                    moments.count(Moment.Kind.REGIONS),
                    log.size() - 1,
                    world.meters.total("mirror_placings_total"),
                    world.meters.total("replans_mirrored_total"));
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError("Seed " + seed + ": " + failure + "\n  after " + String.join("; ", log), failure);
        }
    }

    private List<String> nodes() {
        return cluster.names();
    }

    private void observe(Address to, Envelope message) {
        cluster.observe(to, message);
        history.steps.observe(message);
        tenants.forEach(tenant -> tenant.history.steps.observe(message));
        digests.observe(message);
        keepers.observe(message.getView(), world.nanos());
    }

    /** Returns the number of writes. */
    private int play() {
        note(cluster.names().size() + " nodes");
        countTries();
        startClients();
        if (random.nextInt(8) == 0) {
            world.runFor(random.nextLong(millis(440), millis(520))); // The founding.
            faults.strike(faults.anyNode());
            world.runFor(random.nextLong(millis(300)));
        }
        awaitWhole();
        if (cluster.releases.installed < Level.ofThisRelease()) {
            upgrade();
        }
        if (roads != null) {
            keepPuttingMaps(roads);
        }
        if (hasOnlyLateWrites) {
            makeWritesLate(millis(6_000));
        } else if (hasOutages) {
            new Outages(cluster, this::note).run();
            note("mend");
            awaitWhole();
        } else {
            makeTrouble();
        }
        loaded = false;
        proveProgress();
        riders.forEach(Rider::close);
        return writers.finish();
    }

    private void keepPuttingMaps(RoadInputs maps) {
        every(1_000, () -> cluster.anyGateway().filter(gateway -> loaded).ifPresent(maps::putMap));
        await(() -> {}, maps::hasMap, () -> "no map was put");
        world.runFor(millis(1_000)); // Some riders have now asked by road.
    }

    private void makeTrouble() {
        for (int bouts = random.nextInt(1, 4); bouts > 0; bouts--) {
            bout();
        }
        if (cluster.sharesMachines && !cluster.large && cluster.names().size() > 3 && random.nextBoolean()) {
            losePlaces();
        }
        int extra = random.nextInt(8);
        if (extra < 2 && cluster.names().size() >= 3) {
            loseOneNode();
        } else if (extra == 2) {
            overload();
        } else if (extra < 7) {
            makeWritesLate(millis(random.nextInt(1_500, 3_000)));
            if (random.nextInt(3) == 0) {
                bout();
            }
        }
    }

    /** The operator keeps asking for the commit, which so may come in the midst of faults. */
    private void upgrade() {
        bout();
        cluster.releases.installed++;
        for (String node : List.copyOf(cluster.names())) {
            note("roll " + node);
            world.node(node).crash();
            outliveOldProcesses();
            awaitWhole();
        }
        Reply<ClusterStatus> ignored = new Reply<>() {
            @Override
            public void done(ClusterStatus status) {}

            @Override
            public void unavailable(String reason) {}
        };
        every(
                1_000,
                () -> cluster.anyGateway()
                        .ifPresent(gateway ->
                                gateway.call(() -> gateway.ports.admin().upgrade(Level.ofThisRelease(), ignored))));
        bout();
        await(
                this::mendAndAsk,
                () -> cluster.status().getLevel() == Level.ofThisRelease(),
                () -> "no upgrade, since " + cluster.status().getUpgradeObstacle());
    }

    /** Freshness is judged from the first try of each write. */
    private void countTries() {
        var earshot = new Earshot(cluster);
        history.knowledgeAt = earshot::knowledgeAt;
        history.level = cluster.releases::reached;
        writers.earshot = earshot;
        for (Tenant tenant : tenants) {
            tenant.history.knowledgeAt = earshot::knowledgeAt;
            tenant.history.level = cluster.releases::reached;
            tenant.writers.earshot = earshot;
        }
    }

    private void startClients() {
        every(random.nextInt(20, 120), () -> {
            if (loaded) {
                writers.write();
            } else {
                writers.settle();
            }
        });
        every(150, () -> cluster.anyGateway().filter(gateway -> loaded).ifPresent(this::read));
        every(1_500, inputs::moveCrowd);
        tenants.forEach(tenant -> every(100, () -> tenant.act(loaded)));
        if (!tenants.isEmpty()) {
            var passing = new PassingSpace(cluster);
            every(100, () -> {
                if (loaded) {
                    passing.act();
                }
            });
        }
        if (fences != null) {
            every(50, () -> fences.act(loaded));
        }
        for (Rider rider : riders) {
            every(200, rider::keepUp);
            every(250, () -> {
                if (loaded) {
                    rider.act();
                }
            });
        }
        if (libraryRider != null) {
            every(100, libraryRider::look);
            every(250, () -> {
                if (loaded) {
                    libraryRider.act();
                }
            });
        }
    }

    private void read(Gateway gateway) {
        int kind = random.nextInt(30);
        if (kind == 0) {
            readers.export(gateway, () -> {});
        } else if (kind < 8) {
            readers.get(gateway, inputs.id());
        } else {
            readers.query(gateway, kind < 11 ? Inputs.everything() : inputs.query(), () -> {});
        }
        if (kind == 1) {
            readers.queryAll(gateway, Stream.generate(inputs::query).limit(6).toList(), () -> {});
        }
        gateway.call(() -> {
            if (gateway.ports.queries().unready().isEmpty()) {
                gateway.served("readiness", world.nanos());
            }
        });
    }

    private void every(int meanMillis, Runnable task) {
        world.after(random.nextLong(2 * millis(meanMillis)), () -> {
            task.run();
            every(meanMillis, task);
        });
    }

    /** Starts from a whole cluster, and ends with one. */
    private void bout() {
        faults.onWhole();
        int style = aim == null ? random.nextInt(72) : 48;
        if (style == 0) {
            note("calm");
            world.runFor(millis(6_000)); // Regions merge only after seconds without change.
        } else if (style >= 48) {
            new Ambush(cluster, moments, faults, this::note).run(aim);
        } else if (style > 1 && style < 10 && cluster.names().size() >= 3) {
            faults.cutOffMinority(victim());
            world.runFor(millis(random.nextInt(1_100, 1_800)));
        } else {
            if (style == 1) {
                faults.takeAway(victim());
                world.runFor(random.nextLong(millis(8_300), millis(10_000)));
            } else if (style < 22) {
                faults.reshape(faults.anyNode());
            }
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                faults.strike(victim());
                world.runFor(random.nextLong(millis(random.nextBoolean() ? 50 : 900)));
                if (random.nextInt(4) == 0) {
                    note("mend");
                    faults.mend();
                }
            }
        }
        note("mend");
        if (faults.spoiledADisk()) {
            outliveOldProcesses();
        }
        awaitWhole();
    }

    /** One or two machines or zones stay away until the cluster has repaired what it can. More faults then follow. */
    private void losePlaces() {
        faults.onWhole();
        for (int places = random.nextInt(1, 3); places > 0; places--) {
            faults.takeAwayPlaceOf(faults.anyNode());
            world.runFor(random.nextLong(millis(8_300), millis(11_000)));
        }
        for (int count = random.nextInt(3); count > 0; count--) {
            faults.strike(victim());
            world.runFor(random.nextLong(millis(900)));
        }
        note("mend");
        outliveOldProcesses();
        awaitWhole();
    }

    private void loseOneNode() {
        if (writers.habit != Habit.FAILS_OVER) {
            writers.settle();
        }
        writers.reusesSeqs = false;
        world.runFor(millis(1_500)); // A stalled actor or a slow sync may outlast its bout.
        awaitWhole(); // The last status may have shown the process before a restart, whose successor now stands by.
        String victim = victim();
        var drill = new LossDrill(cluster, inputs, history, List.of(victim), 2);
        await(() -> {}, drill::ready, drill::toString);
        boolean writesWait = cluster.isAloneOnOneOfTwoMachines(victim);
        faults.lose(victim);
        writers.lostNode = victim;
        if (writesWait) {
            retireOnceRemoved(victim);
            drill.excuseSoFar();
        }
        drill.watch(millis(1_500), millis(cluster.names().size() == 3 ? 3_000 : 1_000));
        writers.lostNode = null;
        writers.reusesSeqs = true;
        note("mend");
        awaitWhole();
    }

    /** No write may be acknowledged on one machine until the other's last node is retired. */
    private void retireOnceRemoved(String victim) {
        long lostNanos = world.nanos();
        writers.onAcknowledged = bornNanos -> {
            if (bornNanos > lostNanos) {
                keepers.requireTwoMachines(bornNanos, victim, cluster::machineOf);
            }
        };
        boolean removed = moments.awaitRemoval(victim, REMOVAL_NANOS);
        world.runFor(millis(1_000));
        writers.onAcknowledged = bornNanos -> {};
        if (!removed) {
            throw new Violation(Promise.PROGRESS, victim + " was not removed in time");
        }
        String other = cluster.names().stream()
                .filter(name -> !name.equals(victim))
                .findFirst()
                .orElseThrow();
        note("retire " + victim);
        cluster.drainAt(other, DrainRequest.newBuilder().setNode(victim).build());
    }

    /** A few writes at a time are late while the cluster serves, so that only the results which they could change are stale. */
    private void makeWritesLate(long nanos) {
        note("late writes");
        writers.obstructsUntilNanos = world.nanos() + nanos;
        tenants.forEach(tenant -> tenant.writers.obstructsUntilNanos = writers.obstructsUntilNanos);
        world.runFor(nanos);
    }

    private void overload() {
        note("overload");
        for (int rounds = random.nextInt(3, 8); rounds > 0; rounds--) {
            faults.swampHosts();
            if (random.nextInt(4) == 0) {
                faults.strikeSparingDisks(faults.anyNode());
            }
            world.runFor(millis(random.nextInt(300, 500)));
        }
        note("mend");
        awaitWhole();
    }

    /** The leader, the owner of a region that has just changed, or any node. */
    private String victim() {
        List<String> owners = new ArrayList<>();
        moments.listen(moment -> owners.addAll(moment.kind() == Moment.Kind.REGIONS ? moment.nodes() : List.of()));
        world.runUntil(() -> !owners.isEmpty(), random.nextLong(millis(400)));
        moments.listen(moment -> {});
        world.runFor(random.nextLong(millis(random.nextBoolean() ? 1 : 20)));
        String leader = cluster.status().getLeader();
        int kind = random.nextInt(4);
        return kind == 0 && !leader.isEmpty()
                ? leader
                : kind < 3 && !owners.isEmpty() ? owners.get(0) : faults.anyNode();
    }

    /** Until the cluster has missed a process that it knew, its status may rest on what that one said. */
    private void outliveOldProcesses() {
        faults.mend();
        world.runFor(millis(600));
    }

    private void awaitWhole() {
        long endNanos = world.nanos() + RECOVERY_NANOS;
        if (cluster.large) {
            outliveOldProcesses(); // A listed gateway that has restarted may come back on standby.
        }
        faults.mend();
        awaitUntil(
                endNanos,
                this::mendAndAsk,
                () -> cluster.isWhole() && cluster.gateways().stream().allMatch(Gateway::listens),
                () -> "a port is closed, or the cluster is not whole: "
                        + cluster.status().getProblemsList() + ", with "
                        + cluster.status().getNodesCount() + " nodes and copies "
                        + cluster.status().getShardsList().stream()
                                .map(shard -> shard.getCopies())
                                .toList());
        if (cluster.large && cluster.servingGateways().size() < 3) {
            throw new Violation(Promise.PROGRESS, "too few gateways are listed: " + cluster.status());
        }
    }

    /** Only a status shows which nodes still rest, so each one may leave something to mend. */
    private void mendAndAsk() {
        faults.mend();
        cluster.askStatus();
    }

    /** Every write ends, every stream is fresh, and every gateway shows all that was acknowledged. */
    private void proveProgress() {
        riders.forEach(Rider::readQuickly);
        await(() -> {}, writers::done, writers::toString);
        if (fences != null) {
            await(() -> {}, fences.writers::done, fences.writers::toString);
            long written = history.newestSnapshot();
            await(() -> {}, () -> fences.haveRead(written), fences::toString);
        }
        tenants.forEach(tenant -> await(tenant::finish, tenant::isFinished, tenant::toString));
        long quietNanos = world.nanos();
        await(
                () -> riders.forEach(Rider::keepUp),
                () -> riders.stream().allMatch(rider -> rider.freshSince(quietNanos)),
                riders::toString);
        // A gateway that drains takes no new stream, and there may be no other.
        if (libraryRider != null
                && cluster.gateways().stream()
                        .anyMatch(gateway -> gateway.ports.queries().unready().isEmpty())) {
            await(() -> {}, libraryRider::isFresh, libraryRider::toString);
        }
        await(() -> {}, () -> cluster.gateways().stream().allMatch(Gateway::listens), () -> "a port stays closed");
        for (Gateway gateway : cluster.servingGateways()) {
            awaitRead(onAnswer -> readers.query(gateway, Inputs.everything(), onAnswer));
            awaitRead(onAnswers -> readers.queryAll(gateway, List.of(Inputs.everything(), inputs.query()), onAnswers));
        }
        awaitRead(onWhole -> readers.export(cluster.anyGateway().orElseThrow(), onWhole));
        await(() -> {}, readers::done, readers::toString);
        await(this::mendAndAsk, cluster::areDrainedEmpty, () -> "a drained node has duties: " + cluster.status());
        if (cluster.sharesMachines) {
            await(cluster::askStatus, cluster::isSpread, () -> "copies or votes share a machine: " + cluster.status());
        }
        // A member that passed for an outsider would excuse late writes unnoticed.
        if (cluster.names().stream().anyMatch(cluster::isOutsider)) {
            throw new Violation(Promise.PROGRESS, "a node was never seen to get a view: " + cluster.status());
        }
    }

    private void awaitRead(Consumer<Runnable> read) {
        var answered = new AtomicBoolean();
        await(
                () -> {
                    if (readers.done()) {
                        read.accept(() -> answered.set(true));
                    }
                },
                answered::get,
                readers::toString);
    }

    /** Repeats the attempt every 100 ms until the goal is met. */
    private void await(Runnable attempt, BooleanSupplier goal, Supplier<String> complaint) {
        awaitUntil(world.nanos() + RECOVERY_NANOS, attempt, goal, complaint);
    }

    private void awaitUntil(long endNanos, Runnable attempt, BooleanSupplier goal, Supplier<String> complaint) {
        while (world.nanos() < endNanos) {
            attempt.run();
            for (int slice = 0; slice < 10; slice++) {
                world.runFor(millis(10));
                if (goal.getAsBoolean()) {
                    return;
                }
            }
        }
        throw new Violation(Promise.PROGRESS, complaint.get());
    }

    private void note(String event) {
        log.add(world.nanos() / 1_000_000 + " ms " + event);
    }
}
