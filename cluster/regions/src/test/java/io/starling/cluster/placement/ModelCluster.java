package io.starling.cluster.placement;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.bounds.BoxTree;
import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.NodeRecord.Drain;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.PlaceSample;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.cluster.wire.RegionReport;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Placement over hosts that take time to load regions, follow the shares with a lag, and report with noise. */
final class ModelCluster {
    static final double ROUND_SECONDS = 0.25;

    int machineCores = Integer.MAX_VALUE;
    boolean eager;

    /** One node, with one incarnation. */
    static final class Member {
        final Peer process;
        final String machine;
        final String zone;
        /** The share of each of its threads that its work would take. */
        double busy;

        double work;
        double longest;
        double noise;
        double capacity = 1;
        long budgetBytes = 1L << 40;

        /** It gives up a region of more, for lack of memory. */
        double mostObjects = Double.POSITIVE_INFINITY;

        long marginBytes;
        Set<Long> lackedMaps = Set.of();
        double slowness = 1;
        Drain drain = Drain.NONE;
        boolean silent;
        boolean heard;

        /** Its thread is never idle, whatever its regions take. */
        boolean starved;

        double objectsLoaded;
        private HostReport report = HostReport.getDefaultInstance();

        Member(Peer process, String machine, String zone) {
            this.process = process;
            this.machine = machine;
            this.zone = zone;
        }

        /** A region has one thread at a time. */
        double elapsed() {
            return Math.max(busy, longest);
        }

        long heldBytes() {
            return report.getRegionsList().stream()
                    .mapToLong(RegionReport::getBytes)
                    .sum();
        }
    }

    /** What a host has of one region. */
    private static final class Held {
        double seconds;
        boolean ready;
        boolean lost;
        double queryPart;
        double noise;
        PlaceSample sample;
        RegionReport.Unfit unfit;
    }

    Traffic traffic;
    final Map<String, Member> members = new LinkedHashMap<>();
    final Map<Long, RegionRecord> regions = new TreeMap<>();

    /** How far a time strays, as the deviation of its logarithm. It drifts within about a second. */
    double noise = 0.15;

    /** A region of more objects never finishes loading. */
    double mostObjects = Double.POSITIVE_INFINITY;

    /** But it says that it gets on by this share in each second. */
    double loadingPace;

    /** How many times dearer rows are for a copy that has queries. */
    private static final double ACTIVE_ROWS = 2;

    long lastRegion;
    double seconds;
    double editedSeconds;
    int edits;
    int unfitRegions;
    Round round;

    private final SplittableRandom random;
    private final Map<Long, Held> held = new HashMap<>();
    private final Set<Box> givenUp = new HashSet<>();
    private final int threads;
    Placement placement = new Placement(0);
    private int incarnations;
    private boolean voided;

    ModelCluster(long seed, int nodes, int threads) {
        this(seed, nodes, threads, 1, 1);
    }

    ModelCluster(long seed, int nodes, int threads, int nodesPerMachine, int zones) {
        random = new SplittableRandom(seed);
        traffic = new Traffic(seed, Math.max(4_000, 40 * nodes * threads));
        this.threads = threads;
        for (int node = 0; node < nodes; node++) {
            int machine = node / nodesPerMachine;
            start("n" + node, "m" + machine, "z" + machine % zones);
        }
    }

    Member start(String node, String machine, String zone) {
        Peer process =
                Peer.newBuilder().setNode(node).setIncarnation(++incarnations).build();
        members.put(node, new Member(process, machine, zone));
        return members.get(node);
    }

    void restart(Member member) {
        start(member.process.getNode(), member.machine, member.zone);
    }

    List<Member> lose(Predicate<Member> which) {
        List<Member> lost = members.values().stream().filter(which).toList();
        members.values().removeAll(lost);
        return lost;
    }

    void breakFeeds(Member member) {
        regionsOf(member).forEach(region -> held.get(region.getId()).lost = true);
    }

    void elect() {
        placement = new Placement(nanos());
        members.values().forEach(member -> member.heard = false);
    }

    /** The next edits are lost, as when another entry comes first. */
    void voidNextRound() {
        voided = true;
    }

    void run(double duration) {
        for (double end = seconds + duration; seconds < end; ) {
            step();
        }
    }

    /** Returns how long it took. */
    double await(double mostSeconds, BooleanSupplier test) {
        double start = seconds;
        do {
            assertThat(seconds - start).as("seconds waited").isLessThan(mostSeconds);
            step();
        } while (!test.getAsBoolean());
        return seconds - start;
    }

    /** Runs until nothing has been edited for 20 s, and returns how long the edits went on. */
    double settle() {
        double start = seconds;
        await(240, () -> seconds - Math.max(start, editedSeconds) >= 20);
        return Math.max(0, editedSeconds - start);
    }

    boolean isWhole() {
        return round.problems().isEmpty() && !round.holes();
    }

    /** The true time of the busiest host over the mean. */
    double imbalance() {
        var busy = members.values().stream()
                .filter(member -> member.drain == Drain.NONE)
                .mapToDouble(member -> member.busy)
                .summaryStatistics();
        return busy.getMax() / busy.getAverage();
    }

    double busyOf(Member member) {
        return member.busy;
    }

    Map<Box, List<Region>> boxes() {
        return serving().stream().collect(groupingBy(region -> Boxes.of(region.getBounds())));
    }

    List<Region> regionsOf(Member member) {
        return regions.values().stream()
                .map(RegionRecord::getRegion)
                .filter(region -> region.getOwner().equals(member.process))
                .toList();
    }

    Member ownerOf(Region region) {
        Member member = members.get(region.getOwner().getNode());
        return member != null && member.process.equals(region.getOwner()) ? member : null;
    }

    List<Host> hosts() {
        List<Host> hosts = new ArrayList<>();
        for (Member m : members.values()) {
            HostReport report = m.heard ? m.report : null;
            hosts.add(new Host(
                    m.process,
                    threads,
                    m.machine,
                    m.zone,
                    new Host.Cores(m.machine, machineCores),
                    eager,
                    m.capacity,
                    m.budgetBytes,
                    m.marginBytes,
                    m.lackedMaps,
                    m.drain,
                    m.silent,
                    report));
        }
        return hosts;
    }

    private long nanos() {
        return (long) (seconds * 1e9);
    }

    private List<Region> serving() {
        return regions.values().stream()
                .map(RegionRecord::getRegion)
                .filter(region -> region.getPhase() == Region.Phase.SERVING && ownerOf(region) != null)
                .toList();
    }

    void step() {
        seconds += ROUND_SECONDS;
        List<Box> excused = unfitBoxes();
        boolean served = !hasHolesBeside(excused);
        round = placement.plan(regions.values(), lastRegion, hosts(), Math.min(6, members.size()), nanos());
        if (round.edits().getSerializedSize() > 0) {
            if (!voided) {
                apply();
                check(served, excused);
            }
            voided = false;
        }
        work();
    }

    private void apply() {
        edits++;
        editedSeconds = seconds;
        round.edits().getDroppedRegionsList().forEach(regions::remove);
        for (RegionRecord record : round.edits().getRegionsList()) {
            Region region = record.getRegion();
            RegionRecord before = regions.put(region.getId(), record);
            if (before == null) {
                assertThat(region.getId()).isGreaterThan(lastRegion);
                assertThat(region.getPhase()).isEqualTo(Region.Phase.BUILDING);
                ownerOf(region).objectsLoaded +=
                        traffic.in(Boxes.of(region.getBounds())).objects();
            } else {
                assertThat(region.getPhaseValue())
                        .isGreaterThanOrEqualTo(before.getRegion().getPhaseValue());
                assertThat(region.getPhase() != Region.Phase.SERVING
                                || isReady(region)
                                || (before.getRegion().getPhase() == Region.Phase.SERVING && isUnfit(region)))
                        .isTrue();
            }
        }
        lastRegion = Math.max(lastRegion, round.edits().getLastRegion());
        held.keySet().retainAll(regions.keySet());
    }

    /** Serving boxes never overlap, and no edit leaves a place without one, but in a box that fitted no host. */
    private void check(boolean served, List<Box> excused) {
        Map<Box, List<Region>> boxes = boxes();
        var tree = new BoxTree<>(List.copyOf(boxes.keySet()), box -> box);
        assertThat(tree.allMatch(cell -> true, leaf -> leaf.items().size() <= 1))
                .isTrue();
        assertThat(round.holes()).isEqualTo(hasHolesBeside(unfitBoxes()));
        assertThat(served && hasHolesBeside(excused)).as("an edit made a hole").isFalse();
    }

    /** Only excused boxes, which may overlap others, are judged by the tree that the placement uses itself. */
    private boolean hasHolesBeside(List<Box> excused) {
        if (excused.isEmpty()) {
            return boxes().keySet().stream().mapToLong(ModelCluster::area).sum() < area(Box.GLOBE);
        }
        List<Box> boxes = new ArrayList<>(boxes().keySet());
        boxes.addAll(excused);
        return !new BoxTree<>(boxes, box -> box)
                .allMatch(cell -> true, leaf -> !leaf.items().isEmpty());
    }

    private static long area(Box box) {
        return ((long) box.east() - box.west() + 1) * ((long) box.north() - box.south() + 1);
    }

    /** Those of the map's boxes that a host has given up, and that no host has had ready since. */
    private List<Box> unfitBoxes() {
        return regions.values().stream()
                .map(record -> Boxes.of(record.getRegion().getBounds()))
                .filter(givenUp::contains)
                .toList();
    }

    private boolean isUnfit(Region region) {
        return held.get(region.getId()).unfit != null;
    }

    boolean isReady(Region region) {
        Held has = held.get(region.getId());
        double objects = traffic.in(Boxes.of(region.getBounds())).objects();
        return has != null
                && has.unfit == null
                && (has.ready || (objects <= mostObjects && has.seconds > 0.3 + 2e-6 * objects));
    }

    private void work() {
        Map<Box, List<Region>> boxes = boxes();
        Map<Member, List<Region>> byOwner = new HashMap<>();
        regions.values()
                .forEach(record -> byOwner.computeIfAbsent(ownerOf(record.getRegion()), m -> new ArrayList<>())
                        .add(record.getRegion()));
        for (Member member : members.values()) {
            if (!member.silent) {
                member.noise = drift(member.noise);
                member.work = 0;
                member.longest = 0;
                HostReport.Builder report = HostReport.newBuilder();
                byOwner.getOrDefault(member, List.of())
                        .forEach(region -> report.addRegions(work(region, member, boxes)));
                member.busy = member.work / threads;
                // A host that is asked for more than it has falls behind, and reports only what it did.
                float done = (float) Math.min(1, 1 / member.elapsed());
                report.getRegionsBuilderList()
                        .forEach(r -> r.setBusy(done * r.getBusy()).setRowsBusy(done * r.getRowsBusy()));
                member.report = report.setBusy(member.starved ? 1 : (float) (done * member.elapsed()))
                        .setCpu((float) (done * member.busy))
                        .build();
                member.heard = true;
            }
        }
    }

    private RegionReport.Builder work(Region region, Member member, Map<Box, List<Region>> boxes) {
        Box box = Boxes.of(region.getBounds());
        Traffic.Contents contents = traffic.in(box);
        Held has = held.computeIfAbsent(region.getId(), id -> new Held());
        has.seconds += ROUND_SECONDS / member.slowness;
        RegionReport.Builder report = RegionReport.newBuilder().setId(region.getId());
        if (region.getSample() > 0) {
            if (has.sample == null || nanos() - has.sample.getStamp() > 1e9 || has.sample.getObjectsCount() == 0) {
                has.sample = traffic.sample(box, region.getSample(), nanos());
            }
            report.setSample(has.sample);
        }
        if (has.unfit == null && contents.objects() > member.mostObjects && has.seconds > 0.3) {
            has.unfit = RegionReport.Unfit.newBuilder()
                    .setObjects((int) contents.objects())
                    .setBytes((long) (100 * contents.objects()))
                    .setSample(traffic.sample(box, 512, nanos()).toBuilder()
                            .clearQueries()
                            .clearWeights())
                    .build();
            unfitRegions++;
            givenUp.add(box);
        }
        if (has.unfit != null) {
            return report.clearSample().setLost(true).setUnfit(has.unfit);
        } else if (has.lost) {
            return report.setLost(true);
        } else if (!isReady(region)) {
            return report.setExpectedObjects((int) contents.objects())
                    .setLoadedShare((float) (loadingPace * has.seconds));
        }
        has.ready = true;
        givenUp.remove(box);
        has.noise = drift(has.noise);
        double wanted = region.getPhase() == Region.Phase.SERVING ? partOf(region, boxes.get(box)) : 0;
        has.queryPart += Math.max(-0.2, Math.min(0.2, wanted - has.queryPart));
        double rows =
                member.slowness * contents.rowsBusy() * (has.queryPart > 0 && contents.queries() > 0 ? ACTIVE_ROWS : 1);
        double busy = rows + member.slowness * has.queryPart * contents.queriesBusy();
        member.work += busy;
        member.longest = Math.max(member.longest, busy);
        double stray = Math.exp(noise * (has.noise + member.noise) / Math.sqrt(2));
        return report.setReady(true)
                .setBytes((long) (100 * contents.objects()))
                .setObjects((int) Math.round(contents.objects()))
                .setQueries((int) (has.queryPart * (contents.queries() + contents.guests())))
                .setGuestQueries((int) (has.queryPart * contents.guests()))
                .setRowsBusy((float) (stray * rows))
                .setBusy((float) (stray * busy));
    }

    private double partOf(Region region, List<Region> twins) {
        List<Region> answering =
                twins.stream().filter(twin -> !ownerOf(twin).silent).toList();
        double shares = answering.stream().mapToInt(Region::getShare).sum();
        return shares == 0 ? 1.0 / answering.size() : region.getShare() / shares;
    }

    private double drift(double value) {
        return 0.8 * value + 0.6 * random.nextGaussian();
    }
}
