package io.starling.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.placement.ModelCluster.Member;
import io.starling.cluster.wire.NodeRecord.Drain;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reconciler alone. {@code -Dplacement.seed=N} gives every test other traffic and other noise. */
class PlacementTest {
    private static final long SEED = Long.getLong("placement.seed", 1);

    @ParameterizedTest(name = "{0} nodes of {1} threads")
    @CsvSource({"1, 4, 1.35", "3, 1, 1.35", "5, 1, 1.35", "5, 4, 1.35", "24, 2, 1.6", "200, 1, 2", "1000, 1, 2"})
    void theWholeLoadAtOnceIsSpreadInOneStep(int nodes, int threads, double mostOverMean) {
        var cluster = new ModelCluster(SEED, nodes, threads, 1 + nodes / 250, 3);
        int hosts = nodes * threads;
        double scale = Math.min(1, hosts / 20.0);
        cluster.run(2);
        cluster.traffic.city(0, scale * 400_000, 0);
        cluster.run(0.5);
        cluster.traffic.city(0, scale * 3_600_000, 0);
        cluster.run(1.5);
        assertThat(cluster.boxes())
                .hasSizeBetween(Math.max(hosts, Math.min(hosts * 3 / 2, hosts * 7 / 8 + 24)), hosts * 5 / 2);

        cluster.traffic.city(0, 0, scale * 300_000);
        cluster.run(15);
        assertThat(cluster.imbalance()).isLessThan(mostOverMean);
        assertThat(cluster.members.values()).allMatch(m -> m.busy > 0);
        assertThat(cluster.lastRegion).as("regions built").isLessThan(5L * hosts + 6);
        cluster.await(5, cluster::isWhole);
        assertApart(cluster, Math.min(2, nodes), member -> member.zone);
    }

    @ParameterizedTest(name = "{0} nodes")
    @CsvSource({"200", "1000"})
    void aClusterThatGrowsTenfoldUnderLoadSettlesByItself(int nodes) {
        var cluster = new ModelCluster(SEED, nodes / 10, 1, 1, 3);
        cluster.traffic = new Traffic(SEED, 40 * nodes).city(0, 4e6, 3e5);
        for (int node = nodes / 10; node < nodes; node++) {
            cluster.start("n" + node, "m" + node % 200, "z" + node % 200 % 3);
            cluster.run(node % (nodes / 20) == 0 ? 2 : 0);
        }
        cluster.await(
                5, () -> cluster.isWhole() && cluster.members.values().stream().allMatch(m -> m.busy > 0));
        assertThat(cluster.imbalance()).isLessThan(3);
        assertThat(cluster.settle()).isLessThan(120);
        assertThat(cluster.imbalance()).isLessThan(2);
        assertThat(cluster.lastRegion).as("regions built").isLessThan(4L * nodes);
    }

    @Test
    void noHostInheritsMostOfAnothersBoxes() {
        var cluster = new ModelCluster(SEED, 3, 4);
        cluster.traffic.city(0, 2e6, 1e5);
        cluster.settle();
        List.of("n3", "n4").forEach(node -> cluster.start(node, node, "z0"));
        cluster.settle();

        for (Member host : cluster.members.values()) {
            List<Member> heirs = cluster.boxes().values().stream()
                    .filter(twins -> twins.stream()
                            .anyMatch(twin ->
                                    twin.getShare() > 0 && cluster.ownerOf(twin).equals(host)))
                    .flatMap(twins -> twins.stream().filter(twin -> twin.getShare() == 0))
                    .map(cluster::ownerOf)
                    .toList();
            assertThat(heirs).allMatch(heir -> Collections.frequency(heirs, heir) <= Math.ceil(heirs.size() / 4.0));
        }
    }

    @ParameterizedTest(name = "{0} objects")
    @ValueSource(doubles = {1e3, 2e6})
    void eachBoxComesToAHostWithEachRoadMap(double objects) {
        var cluster = new ModelCluster(SEED, 9, 2, 1, 3);
        cluster.traffic.city(0, objects, objects / 20);
        cluster.settle();
        List<Member> all = List.copyOf(cluster.members.values());

        all.subList(0, 6).forEach(member -> member.lackedMaps = Set.of(1L));
        all.get(6).lackedMaps = Set.of(2L);
        cluster.settle();
        assertThat(hasAllMaps(cluster)).isTrue();

        cluster.lose(all.get(8)::equals);
        cluster.settle();
        assertThat(hasAllMaps(cluster)).isTrue();
        assertApart(cluster, 2, member -> member.zone);
    }

    @Test
    void noBoxLosesItsRoadMapToHostsThatHaveJustJoined() {
        var cluster = new ModelCluster(SEED, 3, 2);
        cluster.traffic.city(0, 2e6, 1e5);
        cluster.settle();

        IntStream.range(3, 12).forEach(node -> cluster.start("n" + node, "m" + node, "z0").lackedMaps = Set.of(1L));
        for (int step = 0; step < 300; step++) {
            cluster.step();
            assertThat(hasAllMaps(cluster)).isTrue();
        }

        assertThat(cluster.members.values()).allMatch(member -> member.busy > 0);
    }

    @Test
    void aDrainEndsOnlyOnceAnotherHostHasTakenOverTheRoadMap() {
        var cluster = new ModelCluster(SEED, 4, 2);
        cluster.traffic.city(0, 2e6, 1e5);
        List<Member> all = List.copyOf(cluster.members.values());
        all.subList(1, 4).forEach(member -> member.lackedMaps = Set.of(1L));
        cluster.settle();

        all.get(0).drain = Drain.FULL;
        for (int step = 0; step < 600; step++) {
            all.get(3).lackedMaps = step < 300 ? Set.of(1L) : Set.of();
            cluster.step();
            assertThat(hasAllMaps(cluster)).isTrue();
        }
        cluster.settle();

        assertThat(hasAllMaps(cluster)).isTrue();
        assertThat(cluster.regionsOf(all.get(0))).isEmpty();
        assertThat(cluster.round.undrained()).isEmpty();
    }

    private static boolean hasAllMaps(ModelCluster cluster) {
        return cluster.boxes().values().stream()
                .allMatch(twins -> LongStream.of(1, 2)
                        .allMatch(map -> twins.stream()
                                .anyMatch(twin ->
                                        !cluster.ownerOf(twin).lackedMaps.contains(map))));
    }

    @Test
    void aHostThatIsAboutToRestartKeepsItsSpares() {
        var cluster = new ModelCluster(SEED, 5, 4);
        cluster.traffic.city(0, 2e6, 1e5);
        cluster.settle();
        Member stopping = cluster.members.values().iterator().next();
        int regions = cluster.regionsOf(stopping).size();

        stopping.drain = Drain.BRIEF;
        cluster.run(5);

        assertThat(cluster.regionsOf(stopping)).hasSize(regions);
    }

    @Test
    void aFleetTakesAsManyHostsAsItIsWorth() {
        var cluster = new ModelCluster(SEED, 150, 1, 3, 3);
        cluster.traffic.city(0, 8e4, 6e3);
        cluster.settle();
        assertThat(loadedMembers(cluster)).hasSizeBetween(30, 40);
        assertThat(loadedMembers(cluster)).extracting(member -> member.machine).doesNotHaveDuplicates();
        assertThat(cluster.lastRegion).as("regions built").isLessThan(200);
        assertApart(cluster, 2, member -> member.zone);

        List.copyOf(cluster.members.values()).forEach(cluster::restart);
        cluster.elect();
        cluster.settle();
        assertThat(loadedMembers(cluster)).hasSizeBetween(30, 40);

        cluster.lose(loadedMembers(cluster).subList(0, 10)::contains);
        cluster.settle();
        assertThat(loadedMembers(cluster)).hasSizeBetween(30, 50);

        cluster.traffic.city(0, 2e6, 1e5);
        cluster.await(10, () -> loadedMembers(cluster).size() == cluster.members.size());

        cluster.traffic.clear().city(0, 8e4, 6e3);
        cluster.run(60);
        assertThat(loadedMembers(cluster)).as("in a lull").hasSameSizeAs(cluster.members.values());
        cluster.await(330, () -> loadedMembers(cluster).size() <= 50);
    }

    @Test
    void aFleetThatJoinsBitByBitEndsUpOnAllHosts() {
        int nodes = 200;
        var cluster = new ModelCluster(SEED, nodes, 1, 1, 3);
        cluster.traffic = new Traffic(SEED, 3 * nodes);
        for (int second = 0; second < 16; second++) {
            cluster.traffic.city(0, 250_000, 0);
            cluster.run(1);
        }
        cluster.run(5);
        assertThat(loadedMembers(cluster)).hasSize(nodes);

        IntStream.range(0, 16).forEach(part -> cluster.traffic.city(0, 0, 300_000.0 / 16));
        cluster.run(15);
        assertThat(cluster.imbalance()).isLessThan(2);
        assertThat(cluster.lastRegion).as("regions built").isLessThan(5L * nodes);
    }

    @Test
    void aGrowingFleetGetsItsHostsWhileItIsStillLight() {
        var cluster = new ModelCluster(SEED, 300, 1);
        cluster.run(2);
        cluster.traffic.city(0, 250_000, 0);
        cluster.await(15, () -> loadedMembers(cluster).size() == 300);
    }

    @Test
    void eagerHostsAllWorkForGoodHoweverSmallTheFleet() {
        var cluster = new ModelCluster(SEED, 100, 1, 5, 3);
        cluster.eager = true;
        cluster.machineCores = 1;
        cluster.traffic.city(0, 8e4, 6e3);
        cluster.await(15, () -> loadedMembers(cluster).size() == 100);
        cluster.run(330);
        assertThat(loadedMembers(cluster)).hasSize(100);
    }

    @Test
    void ofHostsThatShareACoreOneWorksAndAnotherTakesItsPlace() {
        var cluster = new ModelCluster(SEED, 250, 1, 5, 3);
        cluster.machineCores = 1;
        cluster.traffic.city(0, 2e6, 1e5);
        cluster.run(20);
        assertThat(loadedMembers(cluster))
                .extracting(member -> member.machine)
                .hasSize(50)
                .doesNotHaveDuplicates();

        cluster.lose(loadedMembers(cluster).subList(0, 3)::contains);
        cluster.run(30);

        assertThat(loadedMembers(cluster))
                .extracting(member -> member.machine)
                .hasSize(50)
                .doesNotHaveDuplicates();
    }

    @Test
    void hostsWithoutCoresGoBackInReserve() {
        var cluster = new ModelCluster(SEED, 200, 1, 5, 3);
        cluster.traffic.city(0, 2e6, 1e5);
        cluster.await(15, () -> loadedMembers(cluster).size() == 200);

        cluster.machineCores = 1;

        cluster.await(400, () -> loadedMembers(cluster).size() == 40);
    }

    @Test
    void aFewDearQueriesCallUpTheReserve() {
        var cluster = new ModelCluster(SEED, 100, 1);
        cluster.traffic.city(0, 8e4, 0);
        cluster.settle();
        cluster.traffic.crowd(0, 30_000, 0, 5e3, 20, 200);
        cluster.await(30, () -> loadedMembers(cluster).size() > 60);
    }

    @Test
    void theReserveTakesTheTwinsThatNoOtherHostIsFarEnoughFor() {
        var cluster = new ModelCluster(SEED, 80, 1);
        cluster.traffic.city(0, 8e4, 6e3);
        cluster.settle();
        for (int node = 0; node < 40; node++) {
            cluster.start("far" + node, "far" + node, "z1");
        }
        cluster.settle();
        assertApart(cluster, 2, member -> member.zone);
    }

    @Test
    void aCrowdIsNotSpreadToTwinsThatAreAsLate() {
        var cluster = loaded(5, 1);
        var before = Map.copyOf(cluster.regions);
        cluster.members.values().forEach(member -> member.starved = true);
        cluster.traffic.crowd(3_000, 0, 2e4, 2e4, 100, 200);
        cluster.run(20);
        assertThat(cluster.regions.values())
                .extracting(record -> record.getRegion().getShare())
                .isEqualTo(before.keySet().stream()
                        .sorted()
                        .map(id -> before.get(id).getRegion().getShare())
                        .toList());
    }

    @ParameterizedTest(name = "noise {0}, {1} piles")
    @CsvSource({"0.15, 0", "0.15, 6", "0.4, 0"})
    void inSteadyTrafficNothingMoves(double noise, int piles) {
        var cluster = new ModelCluster(SEED, 5, 4);
        cluster.noise = noise;
        cluster.traffic.city(0, 4e6 - piles * 2e5, 3e5);
        for (int pile = 0; pile < piles; pile++) {
            cluster.traffic.crowd(4_000 * pile, 0, 2e5, 0, 0, 0);
        }
        cluster.run(180);
        long built = cluster.lastRegion;
        cluster.run(180);
        // A host that sits just on its bound is relieved at some time, once.
        assertThat(cluster.lastRegion - built).isLessThanOrEqualTo(2);
        assertThat(cluster.imbalance()).isLessThan(1.6);
    }

    @Test
    void overloadEverywhereMovesNothing() {
        var cluster = loaded(5, 4);
        long built = cluster.lastRegion;
        cluster.traffic.city(0, 20e6, 15e5).crowd(3_000, 2_000, 1e6, 1e5, 10, 1);
        cluster.run(60);
        assertThat(cluster.lastRegion).isEqualTo(built);
    }

    @ParameterizedTest(name = "{0} threads")
    @CsvSource({"1", "4"})
    void aLostNodesWorkIsSharedByAllOthersAndRestoredWithinTheBudget(int threads) {
        var cluster = loaded(5, threads);
        Member lost = cluster.members.get("n2");
        Set<Box> boxes = boxesOf(cluster, lost);
        assertThat(cluster.members.values())
                .allMatch(member -> boxesOf(cluster, member).stream().anyMatch(boxes::contains));

        cluster.members.values().forEach(member -> member.objectsLoaded = 0);
        cluster.lose(lost::equals);
        cluster.step();
        assertThat(cluster.round.holes()).isFalse();
        assertThat(cluster.round.problems()).singleElement().asString().contains("no second region");
        assertThat(cluster.boxes().values()).allMatch(twins -> twins.stream().anyMatch(twin -> twin.getShare() > 0));
        assertThat(cluster.regions.values().stream().map(RegionRecord::getRegion))
                .filteredOn(region -> region.getPhase() == Region.Phase.BUILDING)
                .extracting(region -> region.getOwner().getNode())
                .satisfies(owners ->
                        assertThat(owners).allMatch(owner -> Collections.frequency(owners, owner) <= threads));
        cluster.await(20, cluster::isWhole);
        assertApart(cluster, 2, member -> member.machine);
    }

    @ParameterizedTest(name = "{0} nodes")
    @CsvSource({"24", "200"})
    void aZoneIsLostAndReturns(int nodes) {
        var cluster = new ModelCluster(SEED, nodes, 1, 2, 3);
        cluster.traffic.city(0, 4e6, 3e5);
        cluster.run(10);
        List<Member> zone = cluster.lose(member -> member.zone.equals("z1"));
        cluster.step();
        assertThat(cluster.round.holes()).isFalse();
        cluster.await(20, cluster::isWhole);
        assertApart(cluster, 2, member -> member.zone);

        zone.forEach(cluster::restart);
        cluster.run(25);
        assertThat(cluster.members.values()).allMatch(member -> cluster.busyOf(member) > 0);
        assertThat(cluster.imbalance()).isLessThan(1.8);
        assertApart(cluster, 2, member -> member.zone);
    }

    @Test
    void aNodeThatJoinsStandsByFirstAndLoadsWithinTheBudget() {
        var cluster = loaded(5, 1);
        Member joined = cluster.start("new", "new", "z0");
        cluster.await(5, () -> !cluster.regionsOf(joined).isEmpty());
        double start = cluster.seconds;
        cluster.await(5, () -> cluster.regionsOf(joined).get(0).getPhase() == Region.Phase.SERVING);
        assertThat(cluster.regionsOf(joined)).allMatch(region -> region.getShare() == 0);
        double first = joined.objectsLoaded;

        cluster.await(20, () -> cluster.busyOf(joined) > 0.6 * cluster.busyOf(cluster.members.get("n0")));
        double loadingSeconds = 1e-6 * (joined.objectsLoaded - 1.5 * first);
        assertThat(loadingSeconds).isLessThan(0.1 * (cluster.seconds - start));
    }

    @ParameterizedTest(name = "{0} a second")
    @CsvSource({"0.01, true", "0, false"})
    void aRegionThatLoadsSlowlyIsKeptWhileItGetsOn(double pace, boolean kept) {
        var cluster = loaded(5, 1);
        cluster.mostObjects = 0;
        cluster.loadingPace = pace;
        Member joined = cluster.start("new", "new", "z0");
        cluster.await(5, () -> !cluster.regionsOf(joined).isEmpty());
        long loading = cluster.regionsOf(joined).get(0).getId();

        cluster.run(60);

        assertThat(cluster.regions.containsKey(loading)).isEqualTo(kept);
    }

    @ParameterizedTest
    @CsvSource({"SOME_BOX, true", "MOST_HOSTS, false"})
    void aHotSpotIsDividedUnlessMostHostsAreLate(Lateness lateness, boolean divided) {
        var cluster = loaded(5, 4);
        long built = cluster.lastRegion;
        cluster.placement.onLateness(lateness);
        cluster.traffic.crowd(3_000, 2_000, 1e6, 1e5, 10, 1);
        cluster.run(30);

        assertThat(cluster.lastRegion > built).isEqualTo(divided);
    }

    @Test
    void nothingIsBalancedWhileABoxIsLate() {
        var cluster = loaded(5, 1);
        cluster.placement.onLateness(Lateness.SOME_BOX);
        Member joined = cluster.start("new", "new", "z0");
        cluster.run(10);
        assertThat(cluster.regionsOf(joined)).isEmpty();

        cluster.placement.onLateness(Lateness.NONE);
        cluster.await(5, () -> !cluster.regionsOf(joined).isEmpty());
    }

    @Test
    void aHostThatLostItsFeedsGetsRegionsBackAtOnce() {
        var cluster = loaded(24, 1);
        Member away = cluster.members.get("n3");
        cluster.breakFeeds(away);
        cluster.step();
        cluster.step();
        assertThat(cluster.regionsOf(away)).isNotEmpty().allMatch(region -> region.getPhase() == Region.Phase.BUILDING);
        cluster.await(20, cluster::isWhole);
    }

    @Test
    void aClusterOfOneGetsTwinsAsItGrows() {
        var cluster = loaded(1, 2);
        assertApart(cluster, 1, member -> member.machine);
        cluster.start("n1", "m0", "z0");
        cluster.await(20, cluster::isWhole);
        assertApart(cluster, 2, member -> member.process.getNode());
        cluster.start("n2", "m1", "z0");
        cluster.await(20, cluster::isWhole);
        cluster.settle();
        assertApart(cluster, 2, member -> member.machine);
        assertThat(cluster.boxes().values()).allMatch(twins -> twins.size() == 2);
    }

    @Test
    void aBriefDrainGivesAwayOnlyShares() {
        var cluster = loaded(5, 1);
        Member member = cluster.members.get("n3");
        Set<Box> boxes = boxesOf(cluster, member);
        member.drain = Drain.BRIEF;
        cluster.step();
        assertThat(cluster.round.undrained()).containsExactly("n3");
        cluster.await(3, () -> cluster.round.undrained().isEmpty());
        assertThat(boxesOf(cluster, member)).isEqualTo(boxes);
        assertThat(cluster.regionsOf(member)).allMatch(region -> region.getShare() == 0);
    }

    @ParameterizedTest(name = "{0} of {1} nodes")
    @CsvSource({"1, 5", "3, 5", "1, 2"})
    void aFullDrainNeverLeavesABoxWithFewerCopiesThanItCanKeep(int drained, int nodes) {
        var cluster = loaded(nodes, 2);
        List<Member> leaving = List.copyOf(cluster.members.values()).subList(0, drained);
        leaving.forEach(member -> member.drain = Drain.FULL);
        cluster.await(40, () -> {
            assertApart(cluster, Math.min(2, nodes - drained), member -> member.machine);
            return cluster.round.undrained().isEmpty();
        });
        assertThat(leaving).allMatch(member -> cluster.regionsOf(member).isEmpty());
    }

    @Test
    void workFollowsCapacity() {
        var cluster = loaded(6, 2);
        cluster.members.get("n0").capacity = 0;
        cluster.members.get("n1").capacity = 0.4;
        cluster.run(60);
        assertThat(cluster.regionsOf(cluster.members.get("n0"))).isEmpty();
        assertThat(cluster.busyOf(cluster.members.get("n1")) / cluster.busyOf(cluster.members.get("n2")))
                .isBetween(0.25, 0.6);
    }

    @Test
    void aNodeThatIsShortOfMemoryGivesCopiesToThoseWithRoomAndOnlyToThose() {
        var cluster = loaded(5, 2);
        Member small = cluster.members.get("n0");
        small.budgetBytes = small.heldBytes() / 2;
        cluster.settle();
        assertThat(small.heldBytes()).isBetween(small.budgetBytes / 2, small.budgetBytes);

        long built = cluster.lastRegion;
        cluster.members.values().forEach(member -> member.budgetBytes = member.heldBytes() / 2);
        cluster.run(30);
        assertThat(cluster.lastRegion).isEqualTo(built);
    }

    @ParameterizedTest(name = "a node is lost: {0}")
    @ValueSource(booleans = {false, true})
    void whereNoNodeHasRoomASmallOneIsNotFilledBeforeTheLargeOnes(boolean loss) {
        var cluster = loaded(5, 2);
        Member small = cluster.members.get("n0");
        for (Member member : cluster.members.values()) {
            member.budgetBytes = member.heldBytes() / 2;
            member.marginBytes = 10 * member.heldBytes();
        }
        small.marginBytes = small.heldBytes() / 4;

        if (loss) {
            cluster.lose(cluster.members.get("n1")::equals);
        }
        long before = small.heldBytes();
        for (int second = 0; second < 30; second++) {
            cluster.run(1);
            assertThat(small.heldBytes()).isLessThan(before * 11 / 10);
        }

        assertThat(small.heldBytes()).isLessThan(small.budgetBytes + small.marginBytes);
        long built = cluster.lastRegion;
        cluster.run(30);
        assertThat(cluster.lastRegion).isEqualTo(built);
    }

    @Test
    void aSlowHostLosesWorkForAsLongAsItIsSlow() {
        var cluster = loaded(8, 1);
        Member slow = cluster.members.get("n0");
        double before = cluster.busyOf(slow);
        slow.slowness = 4;
        cluster.run(40);
        assertThat(cluster.imbalance()).isLessThan(1.6);
        long built = cluster.lastRegion;
        cluster.run(120);
        assertThat(cluster.lastRegion - built)
                .as("regions that went to and fro")
                .isLessThanOrEqualTo(2);
        slow.slowness = 1;
        cluster.await(40, () -> cluster.busyOf(slow) > 0.6 * before);
    }

    @Test
    void aSilenceAndANewLeaderMoveNothing() {
        var cluster = loaded(5, 1);
        cluster.noise = 0.05;
        cluster.run(90);
        var before = Map.copyOf(cluster.regions);
        cluster.members.get("n1").silent = true;
        cluster.elect();
        cluster.run(2);
        cluster.members.get("n1").silent = false;
        cluster.run(15);
        assertThat(cluster.regions).isEqualTo(before);
    }

    @Test
    void aCrowdIsSharedOutWithinSecondsAndOldBoxesGoWithTheFleet() {
        var cluster = loaded(24, 1);
        int boxes = cluster.boxes().size();
        cluster.traffic.crowd(3_000, 400, 4e4, 2e4, 10, 3);
        cluster.run(8);
        assertThat(cluster.imbalance()).isLessThan(1.8);

        cluster.traffic.clear().city(900_000, 4e6, 3e5);
        cluster.run(90);
        assertThat(cluster.boxes()).hasSizeLessThan(boxes * 4 / 3);
        assertThat(cluster.imbalance()).isLessThan(1.5);
    }

    @Test
    void aCrowdWithinItsOwnReachGetsCopiesAndNoNarrowBoxes() {
        var cluster = loaded(24, 1);
        cluster.traffic.crowd(3_000, 50, 4e4, 2e4, 100, 8);
        cluster.run(15);
        Map.Entry<Box, List<Region>> crowded = cluster.boxes().entrySet().stream()
                .filter(box -> cluster.traffic.holdsCrowd(box.getKey(), 3_000))
                .findAny()
                .orElseThrow();
        assertThat(crowded.getValue()).filteredOn(twin -> twin.getShare() > 0).hasSizeGreaterThan(3);
        assertThat(cluster.boxes().keySet())
                .allMatch(box -> Sphere.METERS_PER_E7
                                * Math.min((double) box.east() - box.west(), (double) box.north() - box.south())
                        > 100);
        assertThat(cluster.imbalance()).isLessThan(1.8);

        cluster.traffic.clear().city(0, 4e6, 3e5);
        cluster.run(90);
        assertThat(cluster.boxes().values()).allMatch(twins -> twins.size() == 2);
    }

    @Test
    void aCrowdGetsNoMoreCopiesWhereNoHostHasRoom() {
        var cluster = loaded(24, 1);
        cluster.members.values().forEach(member -> member.budgetBytes = member.heldBytes());
        cluster.traffic.crowd(3_000, 50, 4e4, 2e4, 100, 8);
        cluster.run(15);
        assertThat(cluster.boxes().values()).allMatch(copies -> copies.size() <= 3);
    }

    @Test
    void aCrowdThatIsCheapBetweenItsBurstsStaysSpreadForThem() {
        var cluster = loaded(5, 2);
        cluster.traffic.crowd(3_000, 0, 2e4, 2e4, 100, 0.5);
        long built = 0;
        for (int burst = 0; burst < 20; burst++) {
            built = burst == 10 ? cluster.lastRegion : built;
            cluster.traffic.burst(8);
            cluster.run(1);
            for (Member member : burst < 4 ? List.<Member>of() : cluster.members.values()) {
                assertThat(member.elapsed()).as("burst %d", burst).isLessThan(0.85);
            }
            cluster.traffic.burst(1);
            cluster.run(5);
        }
        assertThat(cluster.lastRegion - built).isLessThanOrEqualTo(2);
    }

    @ParameterizedTest(name = "{0} nodes")
    @CsvSource({"5", "200"})
    void aRestartOfAllNodesKeepsTheBoxes(int nodes) {
        var cluster = new ModelCluster(SEED, nodes, 1);
        cluster.traffic.city(0, 1e6, 1e5);
        cluster.run(8);
        Set<Box> boxes = cluster.boxes().keySet();
        List.copyOf(cluster.members.values()).forEach(cluster::restart);
        cluster.elect();
        cluster.await(2, cluster::isWhole);
        assertThat(cluster.boxes().keySet()).isEqualTo(boxes);
    }

    @Test
    void aMapOfVersion030IsTakenOverAndDividedBeforeItServes() {
        var cluster = new ModelCluster(SEED, 24, 1);
        cluster.traffic.city(0, 4e6, 0);
        cluster.mostObjects = 500_000;
        Box west = Boxes.below(Box.GLOBE, true, 0);
        Box east = Boxes.from(Box.GLOBE, true, 0);
        List.of(
                        stored(1, "", Box.GLOBE, Region.Phase.RETIRING),
                        stored(2, "0", west, Region.Phase.SERVING).addReplaces(1),
                        stored(3, "0", west, Region.Phase.SERVING).addReplaces(1),
                        stored(4, "1", east, Region.Phase.BUILDING),
                        stored(5, "00", Boxes.below(west, false, 0), Region.Phase.BUILDING)
                                .addReplaces(2),
                        stored(6, "01", Boxes.from(west, false, 0), Region.Phase.BUILDING)
                                .addReplaces(2))
                .forEach(record -> cluster.regions.put(record.getRegion().getId(), record.build()));
        cluster.lastRegion = 6;
        cluster.await(4, cluster::isWhole);
        assertThat(cluster.regions.keySet()).allMatch(id -> id > 6);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anyFaultsAndChangesEndInAWholeMap(long seed) {
        var random = new SplittableRandom(seed);
        var cluster = new ModelCluster(seed, random.nextInt(1, 9), random.nextInt(1, 3), random.nextInt(1, 3), 3);
        List<Member> all = List.copyOf(cluster.members.values());
        for (int turn = 0; turn < 60; turn++) {
            Member some = all.get(random.nextInt(all.size()));
            Member member = cluster.members.getOrDefault(some.process.getNode(), some);
            switch (random.nextInt(10)) {
                case 0 -> cluster.lose(member::equals);
                case 1, 2 -> cluster.restart(member);
                case 3 -> member.silent = !member.silent;
                case 9 -> member.budgetBytes = random.nextInt(10_000_000);
                case 4 -> member.drain = Drain.forNumber(random.nextInt(3));
                case 5 -> cluster.elect();
                case 6 -> cluster.traffic.clear().city(random.nextInt(3) * 40_000, random.nextInt(3) * 1e5, 1e4);
                case 7 -> cluster.traffic.crowd(random.nextInt(9_000), random.nextInt(2) * 500, 3e4, 3e3, 80, 3);
                default -> cluster.voidNextRound();
            }
            cluster.run(random.nextDouble() * random.nextDouble(6));
        }
        for (Member member : all) {
            Member present = cluster.members.get(member.process.getNode());
            if (present == null) {
                cluster.restart(member);
            } else {
                present.silent = false;
                present.drain = Drain.NONE;
            }
        }
        cluster.await(20, cluster::isWhole);
        cluster.settle();
        assertThat(cluster.regions.values()).allMatch(r -> r.getRegion().getPhase() == Region.Phase.SERVING);
        assertThat(cluster.boxes().values()).allMatch(twins -> twins.stream().anyMatch(twin -> twin.getShare() > 0));
        assertApart(cluster, Math.min(2, all.size()), member -> member.process.getNode());
    }

    static LongStream seeds() {
        long count = Long.getLong("placement.seeds", 20);
        return LongStream.range(SEED * count, (SEED + 1) * count);
    }

    /** The threads are about a quarter busy. */
    private static ModelCluster loaded(int nodes, int threads) {
        var cluster = new ModelCluster(SEED, nodes, threads);
        cluster.traffic.city(0, nodes * threads * 2e5, nodes * threads * 15e3);
        cluster.settle();
        return cluster;
    }

    private static void assertApart(ModelCluster cluster, int places, Function<Member, String> placeOf) {
        assertThat(cluster.boxes().values())
                .allMatch(twins -> twins.stream()
                                .map(cluster::ownerOf)
                                .map(placeOf)
                                .distinct()
                                .count()
                        >= places);
    }

    private static List<Member> loadedMembers(ModelCluster cluster) {
        return cluster.members.values().stream()
                .filter(member -> member.busy > 0)
                .toList();
    }

    private static Set<Box> boxesOf(ModelCluster cluster, Member member) {
        return cluster.regionsOf(member).stream()
                .map(region -> Boxes.of(region.getBounds()))
                .collect(Collectors.toSet());
    }

    private static RegionRecord.Builder stored(long id, String path, Box box, Region.Phase phase) {
        return RegionRecord.newBuilder()
                .setPath(path)
                .setRegion(Region.newBuilder()
                        .setId(id)
                        .setBounds(Boxes.toWire(box))
                        .setPhase(phase));
    }
}
