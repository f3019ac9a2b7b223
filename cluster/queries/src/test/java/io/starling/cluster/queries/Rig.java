package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.GatewayStatus;
import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.feed.FeedActor;
import io.starling.cluster.feed.FeedPublisher;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.cluster.region.RegionHost;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.wire.ClearTimes;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Edition;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LateList;
import io.starling.cluster.wire.LateSpot;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.Region.Phase;
import io.starling.cluster.wire.RegionReport;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.Unlisted;
import io.starling.cluster.wire.View;
import io.starling.model.SpacePrefix;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A real gateway, real hosts and real feeds, with a scripted ledger and sequencer. Nodes get views at their own pace. */
final class Rig {
    static final List<String> HOSTS = List.of("h0", "h1", "h2", "h3");
    static final String GATEWAY = "gateway";
    static final String LEDGER = "ledger";

    /** New regions that take over from old ones, if any, once all are ready. */
    private record Swap(List<Long> from, List<Long> to) {}

    final World world;
    final SplittableRandom random;
    final Town town;
    final QueryActors gateway;
    long snapshot = SimNode.EPOCH_MICROS;
    boolean cutsReachGateway = true;
    boolean cutsCoverWrites = true;
    /** Whether some live write has been missing for a second. */
    boolean overdue;
    /** Up to when a source's reader has vouched for its queue, given the gateway's time. */
    LongUnaryOperator watermarkNanos = now -> now;

    /** Whether the next views call each host's node a gateway too. */
    boolean hostsAreGateways;

    /** Whether the hosts take helpers for however little work, and those are real threads. */
    boolean realThreads;

    /** Once it has some, the cuts say that just these writes are a second late, and a node keeps listing them. */
    List<LateSpot> lateSpots = List.of();

    int changesPerCut = 12;
    int lostRegions;
    final Set<Box> lostBoxes = new HashSet<>();

    /** What the last lost region has said of its size. */
    RegionReport.Unfit unfit = RegionReport.Unfit.getDefaultInstance();

    /** Lets the hosts' frames overtake the cuts. */
    long cutDelayNanos;

    GatewayStatus status = GatewayStatus.getDefaultInstance();

    private final Map<Long, Region> regions = new LinkedHashMap<>();
    private final Map<Long, RegionReport> reports = new HashMap<>();
    private final Map<Long, Long> retiredNanos = new HashMap<>();
    private final Map<String, Long> viewDueNanos = new HashMap<>();
    private final List<Swap> swaps = new ArrayList<>();
    private final Map<String, Integer> slowFrames = new HashMap<>();
    private final long hostHeapBytes;
    private long regionsMade;
    private long version;
    private boolean packs;
    private long coveredNanos;
    private long listSerial;

    /** Starts with four regions that meet in the middle of the town, one on each host. */
    Rig(long seed, int objects) {
        this(seed, objects, 4L << 30);
    }

    Rig(long seed, int objects, long heapBytes) {
        this(seed, objects, heapBytes, 4L << 30);
    }

    Rig(long seed, int objects, long heapBytes, long hostHeapBytes) {
        this(seed, objects, heapBytes, hostHeapBytes, 1, MirrorLimits.forHeap(heapBytes));
    }

    static Rig withActors(long seed, int objects, long heapBytes, int actors) {
        return new Rig(seed, objects, heapBytes, 4L << 30, actors, MirrorLimits.forHeap(heapBytes));
    }

    static Rig withMirrors(long seed, int objects, MirrorLimits limits) {
        return withMirrors(seed, objects, 4L << 30, limits);
    }

    static Rig withMirrors(long seed, int objects, long heapBytes, MirrorLimits limits) {
        return new Rig(seed, objects, heapBytes, 4L << 30, 1, limits);
    }

    private Rig(long seed, int objects, long heapBytes, long hostHeapBytes, int actors, MirrorLimits limits) {
        this.hostHeapBytes = hostHeapBytes;
        world = new World(seed);
        packs = seed / 2 % 2 == 1;
        random = world.random();
        town = new Town(random, objects, snapshot);
        FeedPublisher[] publisher = new FeedPublisher[1];
        world.node(LEDGER).boot().spawn(Address.LEDGER, env -> {
            publisher[0] = new FeedPublisher(env);
            return new FeedActor(publisher[0]);
        });
        town.open(publisher[0], snapshot);
        gateway = new QueryActors(boot(GATEWAY), actors, heapBytes, limits, new Accounts());
        int middle = Town.STEP_E7 * Town.STEPS / 2;
        for (int i = 0; i < HOSTS.size(); i++) {
            bootHost(HOSTS.get(i));
            Box half = i < 2 ? Boxes.below(Box.GLOBE, true, middle) : Boxes.from(Box.GLOBE, true, middle);
            Box box = i % 2 == 0 ? Boxes.below(half, false, middle) : Boxes.from(half, false, middle);
            swaps.add(new Swap(List.of(), List.of(build(box, HOSTS.get(i)))));
        }
        publishView();
        world.node(LEDGER).env(Address.LEDGER).repeat(millis(10), () -> cut(publisher[0]));
        world.runUntil(swaps::isEmpty, millis(2000));
        world.runFor(millis(100));
    }

    /** Subscribers take turns at asking for packed results. The seed says who begins. */
    boolean nextPacks() {
        packs = !packs;
        return packs;
    }

    boolean settled() {
        return swaps.isEmpty() && regions.values().stream().allMatch(region -> region.getPhase() == Phase.SERVING);
    }

    /** The parts in each serving region, by the last reports. */
    List<Integer> parts() {
        return serving().stream()
                .map(region -> reports.getOrDefault(region.getId(), RegionReport.getDefaultInstance())
                        .getQueries())
                .toList();
    }

    /** Splits, moves or mirrors some region, unless a change is under way. */
    void changeMap() {
        if (!swaps.isEmpty()) {
            return;
        }
        Box box = Boxes.of(serving().get(random.nextInt(serving().size())).getBounds());
        boolean byLongitude = random.nextBoolean();
        int line = town.place();
        boolean cuts =
                byLongitude ? line > box.west() && line <= box.east() : line > box.south() && line <= box.north();
        if (cuts) {
            replace(box, Boxes.below(box, byLongitude, line), Boxes.from(box, byLongitude, line));
        } else if (random.nextBoolean()) {
            replace(box, box);
        } else {
            mirror(box);
        }
    }

    void mirror(Box box) {
        mirror(box, anyHost());
    }

    void mirror(Box box, String host) {
        swaps.add(new Swap(List.of(), List.of(build(box, host))));
        publishView();
    }

    /** Gives each box a copy that stands by, on the host after its own. */
    Rig withTwins() {
        for (Region region : serving()) {
            String host = HOSTS.get((HOSTS.indexOf(region.getOwner().getNode()) + 1) % HOSTS.size());
            swaps.add(new Swap(List.of(), List.of(build(Boxes.of(region.getBounds()), host))));
            regions.put(region.getId(), region.toBuilder().setShare(1).build());
        }
        publishView();
        world.runUntil(swaps::isEmpty, millis(2000));
        world.runFor(millis(100));
        return this;
    }

    /** Gives every region a new share, from 0 to 2. */
    void shuffleShares() {
        regions.replaceAll(
                (id, region) -> region.toBuilder().setShare(random.nextInt(3)).build());
        publishView();
    }

    /** Makes the regions that stand by serve, and the others stand by. */
    void swapShares() {
        regions.replaceAll((id, region) ->
                region.toBuilder().setShare(region.getShare() == 0 ? 1 : 0).build());
        publishView();
    }

    /** The host's clock shows its next few frames to take 200 ms each, as though its queries did. */
    void strain(String host, int frames) {
        slowFrames.put(host, frames);
    }

    private void bootHost(String host) {
        boot(host)
                .spawn(
                        Address.FIRST_HOST,
                        env -> new RegionHost(
                                new ForwardingEnv(env) {
                                    private long aheadNanos;

                                    @Override
                                    public long nanos() {
                                        return env.nanos() + aheadNanos;
                                    }

                                    @Override
                                    public int threadsFor(long workNanos) {
                                        return realThreads ? env.threadsFor(workNanos) : 1;
                                    }

                                    @Override
                                    public void inParallel(int jobs, int threads, Job job) {
                                        if (realThreads) {
                                            onRealThreads(jobs, threads, job);
                                        } else {
                                            env.inParallel(jobs, threads, job);
                                        }
                                    }

                                    @Override
                                    public void send(Address to, Envelope message, Traffic traffic) {
                                        if (message.hasRegion() && slowFrames.merge(host, -1, Integer::sum) >= 0) {
                                            aheadNanos += millis(200);
                                        }
                                        env.send(to, message, traffic);
                                    }
                                },
                                1,
                                hostHeapBytes));
    }

    /** Each thread has the jobs that it has in the simulation, but they work at once. */
    private static void onRealThreads(int jobs, int threads, Env.Job job) {
        IntStream.range(0, threads).parallel().forEach(thread -> {
            for (int number = thread; number < jobs; number += threads) {
                job.run(number, thread);
            }
        });
    }

    Box firstBox() {
        return Boxes.of(serving().get(0).getBounds());
    }

    /** Restarts a host. Some time later the view shows holes, and then new regions in them. */
    void restart(String host) {
        world.node(host).crash();
        bootHost(host);
        world.runFor(millis(random.nextInt(400)));
        for (Region region : List.copyOf(regions.values())) {
            if (region.getOwner().getNode().equals(host)) {
                lose(region);
            }
        }
        publishView();
    }

    private void lose(Region region) {
        regions.remove(region.getId());
        for (Swap swap : List.copyOf(swaps)) {
            if (swap.to.contains(region.getId())) {
                swaps.remove(swap);
                List<Long> to = new ArrayList<>(swap.to);
                to.set(to.indexOf(region.getId()), build(Boxes.of(region.getBounds()), anyHost()));
                swaps.add(new Swap(swap.from, to));
            }
        }
        if (region.getPhase() == Phase.SERVING
                && swaps.stream().noneMatch(swap -> swap.from.contains(region.getId()))) {
            swaps.add(new Swap(List.of(), List.of(build(Boxes.of(region.getBounds()), anyHost()))));
        }
    }

    void replace(Box box, Box... pieces) {
        replace(box, this::anyHost, pieces);
    }

    void replace(Box box, Supplier<String> host, Box... pieces) {
        List<Long> from = serving().stream()
                .filter(region -> Boxes.of(region.getBounds()).equals(box))
                .map(Region::getId)
                .toList();
        List<Long> to = new ArrayList<>();
        for (Box piece : pieces) {
            to.add(build(piece, host.get()));
        }
        swaps.add(new Swap(from, to));
        publishView();
    }

    String anyHost() {
        return HOSTS.get(random.nextInt(HOSTS.size()));
    }

    private List<Region> serving() {
        return regions.values().stream()
                .filter(region -> region.getPhase() == Phase.SERVING)
                .toList();
    }

    private long build(Box box, String host) {
        Region.Builder region = Region.newBuilder().setId(++regionsMade).setBounds(Boxes.toWire(box));
        regions.put(regionsMade, region.setOwner(peer(host, Address.AGENT)).build());
        return regionsMade;
    }

    private SimNode boot(String name) {
        SimNode node = world.node(name).boot();
        node.spawn(Address.AGENT, env -> (from, message) -> {
            status = message.getReport().hasQueries() ? message.getReport().getQueries() : status;
            message.getReport().getHost().getRegionsList().forEach(this::onReport);
        });
        return node;
    }

    private void onReport(RegionReport report) {
        reports.put(report.getId(), report);
        Region region = regions.get(report.getId());
        if (region == null) {
            return;
        }
        if (report.getLost()) {
            lostRegions++;
            lostBoxes.add(Boxes.of(region.getBounds()));
            unfit = report.getUnfit();
            lose(region);
            publishView();
        } else if (region.getPhase() == Phase.RETIRING
                && report.getQueries() == 0
                && world.nanos() - retiredNanos.getOrDefault(region.getId(), 0L) > millis(100)) {
            regions.remove(region.getId());
            publishView();
        }
        for (Swap swap : List.copyOf(swaps)) {
            if (swap.to.stream().map(reports::get).allMatch(built -> built != null && built.getReady())) {
                swaps.remove(swap);
                swap.to.forEach(id -> setPhase(id, Phase.SERVING));
                swap.from.forEach(id -> setPhase(id, Phase.RETIRING));
                swap.from.forEach(id -> retiredNanos.put(id, world.nanos()));
                publishView();
            }
        }
    }

    private void setPhase(long id, Phase phase) {
        regions.computeIfPresent(
                id, (unused, region) -> region.toBuilder().setPhase(phase).build());
    }

    private void publishView() {
        Shard shard = Shard.newBuilder().addReplicas(LEDGER).build();
        List<Peer> others = hostsAreGateways
                ? HOSTS.stream().map(host -> peer(host, Address.AGENT)).toList()
                : List.of();
        Envelope view = Envelope.newBuilder()
                .setView(View.newBuilder()
                        .setVersion(++version)
                        .addAllShards(Collections.nCopies(Shards.COUNT, shard))
                        .addAllRegions(regions.values())
                        .addGateways(peer(GATEWAY, Address.AGENT))
                        .addAllGateways(others))
                .build();
        deliverLater(GATEWAY, Address.QUERIES, view);
        HOSTS.forEach(host -> deliverLater(host, Address.FIRST_HOST, view));
    }

    private void deliverLater(String node, int slot, Envelope view) {
        long due = viewDueNanos.merge(node, world.nanos() + random.nextLong(millis(40)), Math::max);
        world.after(due - world.nanos(), () -> agent(node).send(new Address(node, slot), view));
    }

    private void cut(FeedPublisher publisher) {
        snapshot = Snapshots.next(snapshot, SimNode.EPOCH_MICROS + world.nanos() / 1000);
        town.cut(snapshot, changesPerCut, publisher);
        if (cutsReachGateway) {
            Env agent = agent(GATEWAY);
            coveredNanos = cutsCoverWrites ? agent.nanos() : coveredNanos;
            Cut.Builder cut = Cut.newBuilder()
                    .setSnapshot(snapshot)
                    .setFloor(snapshot)
                    .setClear(ClearTimes.newBuilder()
                            .setMadeNanos(agent.nanos())
                            .setNanos(agent.nanos() - (overdue ? millis(1000) : 0))
                            .setOverdue(overdue))
                    .setAskedNanos(agent.nanos())
                    .putWatermarkNanos(SpacePrefix.DEFAULT, watermarkNanos.applyAsLong(agent.nanos()))
                    .setCoveredNanos(coveredNanos);
            if (!lateSpots.isEmpty()) {
                listLateWrites(agent, cut.getClearBuilder());
            }
            Envelope message = Envelope.newBuilder().setCut(cut).build();
            world.after(cutDelayNanos, () -> agent.send(new Address(GATEWAY, Address.QUERIES), message));
        }
    }

    private void listLateWrites(Env agent, ClearTimes.Builder clear) {
        var list = LateList.newBuilder()
                .setIncarnation(1)
                .setSerial(++listSerial)
                .setSaidTime(snapshot)
                .setThrough(snapshot);
        if (listSerial == 1) {
            list.setWhole(true).addAllBegun(lateSpots).addSenders("sender");
        }
        agent.send(
                new Address(GATEWAY, Address.QUERIES),
                Envelope.newBuilder().setLate(list).build());
        String space = new Accounts().nameOf(SpacePrefix.DEFAULT);
        var edition = Edition.newBuilder().setNode(LEDGER).setIncarnation(1).setSerial(listSerial);
        clear.setTime(snapshot)
                .putNanosOfSpaces(space, agent.nanos() - millis(1000))
                .putUnlisted(space, Unlisted.newBuilder().addEditions(edition).build());
    }

    private Env agent(String node) {
        return world.node(node).env(Address.AGENT);
    }

    private Peer peer(String node, int slot) {
        return Peer.newBuilder()
                .setNode(node)
                .setIncarnation(world.node(node).env(slot).incarnation())
                .build();
    }
}
