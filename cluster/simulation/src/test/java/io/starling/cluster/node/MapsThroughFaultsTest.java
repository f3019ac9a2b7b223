package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.api.v1.Space;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.sim.World;
import io.starling.cluster.state.Configuration;
import io.starling.model.BadInput;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import io.starling.roads.plain.Town;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The maps have one history, and enough copies, whatever happens to nodes. */
class MapsThroughFaultsTest {
    private static final List<Town> TOWNS = List.of(Town.ofCars(1), Town.ofCars(2), Town.ofCars(3));
    private static final Town FIRST = TOWNS.get(0);
    private static final Town SECOND = TOWNS.get(1);
    private static final Town LARGE = new Town(3, Profile.CAR, 133_900_000, 524_900_000, 50, 9_000);

    private Disaster cluster;
    private World world;
    private Taxis taxis;

    @Test
    void aGatewayThatHearsCutsAndNoOrdersGoesByThePutThatHasReturned() {
        start(3);
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        assertThat(taxis.put(at("a"), "spare", 0, taxis.know(SECOND))).isEqualTo("done");
        String leader = status("a").getLeader();
        String away = leader.equals("a") ? "b" : "a";

        world.network().isolate(List.of(away));
        assertThat(taxis.put(at(leader), SECOND)).isEqualTo("done");
        world.network().tap((from, to, message) -> {
            if (!to.node().equals(away) || !message.getMember().getPoll().hasMaps()) {
                return message;
            }
            var changed = message.toBuilder();
            changed.getMemberBuilder().getPollBuilder().getMapsBuilder().clear().setPending(true);
            return changed.build();
        });
        world.network().heal();
        askFor(away, 2_000);
        // An export names these.
        assertThat(at(away).maps().known()).extracting(MapInfo::getHash).containsOnly(hash(SECOND));
        var riders = new Riders(taxis, at(away), 3, true);
        assertThat(taxis.check()).containsExactly(hash(SECOND));
        assertThat(riders.answered()).isEqualTo(3);
    }

    @Test
    void aGatewayThatWasCutOffOverAPutNeverSaysThatThereIsNoSuchMap() {
        start(3);
        String leader = status("a").getLeader();
        String away = leader.equals("a") ? "b" : "a";
        world.network().isolate(List.of(away));
        assertThat(taxis.put(at(leader), FIRST)).isEqualTo("done");
        // What comes first after a cut are the polls that were on their way.
        world.network().tap((from, to, message) -> {
            if (!to.node().equals(away) || !message.getMember().hasPoll()) {
                return to.node().equals(away) && message.hasCuts() ? null : message;
            }
            var early = message.toBuilder();
            early.getMemberBuilder().getPollBuilder().clearMaps();
            return early.build();
        });
        world.network().heal();
        assertThat(world.runUntil(() -> at(away).maps().find(Taxis.MAP).isPresent(), millis(3_000)))
                .isFalse();
    }

    @Test
    void aLateCopyOfACallUndoesNoLaterOne() {
        start(3);
        for (String node : cluster.names) {
            List<String> put = taxis.beginPut(at(node).maps().forRequest("put"), Taxis.MAP, 0, taxis.know(FIRST));
            world.runFor(millis(2_000));
            assertThat(put).containsExactly("done");
            assertThat(maps(at(node)))
                    .extracting(MapInfo::getHash)
                    .containsExactly(hash(node.equals("a") ? FIRST : SECOND));

            assertThat(cluster.nodes.<Boolean>ask(
                            reply -> at(node).maps().forRequest("delete").delete(Taxis.MAP, 0, reply)))
                    .isPresent();
            assertThat(maps(at(node))).hasSize(node.equals("a") ? 0 : 1);
            assertThat(taxis.put(at(node), SECOND)).isEqualTo("done");
        }
    }

    @Test
    void aLateCopyOfACallChangesNothingInASpaceThatWasMadeAgain() {
        start(3);
        Ports former = putSpace("a", "taxis");
        long seen = cluster.nodes.ask(former.maps()::list).orElseThrow().getVersion();
        var stamp = new Stamp(former.writes().stampTime(), 0);
        assertThat(former.seenOfMaps(0, stamp)).isZero();
        List<String> first = taxis.beginPut(former.maps().forRequest("put"), Taxis.MAP, 0, taxis.know(FIRST));
        world.runFor(millis(2_000));
        assertThat(first).containsExactly("done");
        var deletion = DeleteSpaceRequest.newBuilder().setName("taxis").build();
        cluster.nodes.<Boolean>ask(reply -> at("a").spaces().delete(deletion, reply));
        world.runFor(millis(1_000));
        Ports remade = putSpace("b", "taxis");

        taxis.beginPut(remade.maps().forRequest("put"), Taxis.MAP, 0, taxis.know(FIRST));
        world.runFor(millis(2_000));
        assertThat(maps(remade)).isEmpty();
        assertThat(taxis.put(remade, Taxis.MAP, seen, taxis.know(FIRST))).contains("before its space was made");
        assertThat(maps(remade)).isEmpty();

        long fresh = cluster.nodes.ask(remade.maps()::list).orElseThrow().getVersion();
        assertThat(taxis.put(remade, Taxis.MAP, fresh, taxis.know(SECOND))).isEqualTo("done");
        assertThat(taxis.put(remade, Taxis.MAP, fresh, taxis.know(FIRST))).contains("Another call has put");
        assertThat(cluster.nodes.<Boolean>ask(
                        reply -> remade.maps().delete(Taxis.MAP, remade.seenOfMaps(0, stamp), reply)))
                .isEmpty();
        assertThat(maps(remade)).extracting(MapInfo::getHash).containsExactly(hash(SECOND));
    }

    @Test
    void aGatewayThatWasCutOffOverAPutNeverListsTheMapBefore() {
        start(3);
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        String leader = status("a").getLeader();
        String away = leader.equals("a") ? "b" : "a";
        long before = cluster.nodes.ask(at(away).maps()::list).orElseThrow().getVersion();
        world.network().isolate(List.of(away));
        assertThat(taxis.put(at(leader), SECOND)).isEqualTo("done");
        // The polls are as those that were on their way.
        world.network().tap((from, to, message) -> {
            if (!to.node().equals(away) || !message.getMember().hasPoll()) {
                return message;
            }
            var early = message.toBuilder();
            early.getMemberBuilder().getPollBuilder().getMapsBuilder().clear().setVersion(before);
            return early.build();
        });
        world.network().heal();
        List<String> listed = new ArrayList<>();
        for (int step = 0; step < 1_000; step++) {
            at(away).maps().list(Reply.of(list -> listed.add(list.getMaps(0).getHash()), refusal -> {}));
            world.runFor(millis(3));
        }
        assertThat(listed).containsOnly(hash(SECOND));
    }

    @Test
    void aPutThatNoHostOfARegionCanHoldChangesNothing() {
        start(5);
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        List<String> hosts = hostsOfFirstBox();
        hosts.forEach(this::leaveRoomOnlyForSmallMaps);
        String gateway = cluster.names.stream()
                .filter(Predicate.not(hosts::contains))
                .findFirst()
                .orElseThrow();

        assertThat(taxis.put(at(gateway), LARGE)).contains("Each region needs a host that has the map");
        assertThat(taxis.askAndCheck(at(gateway))).containsExactly(hash(FIRST));
    }

    @Test
    void aStreamEndsIfItsGatewayCannotTakeTheNewMap() {
        start(4);
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        var riders = new Riders(taxis, at("d"), 3, true);
        riders.mayEnd = true;
        leaveRoomOnlyForSmallMaps("d");
        assertThat(taxis.put(at("a"), LARGE)).isEqualTo("done");
        world.runFor(millis(500));
        assertThat(riders.answered()).isEqualTo(3);
        assertThat(riders.end).contains("city has been replaced");
    }

    @Test
    void aMapThatDoesNotFitANodeKeepsNoOtherOffIt() {
        start(4);
        leaveRoomOnlyForSmallMaps("d");
        assertThat(taxis.put(at("a"), "country", 0, LARGE.map.file())).isEqualTo("done");
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        assertThat(at("d").maps().find(Taxis.MAP)).isPresent();
        assertThat(status("a").getProblemsList())
                .filteredOn(line -> line.contains("the map"))
                .singleElement()
                .asString()
                .contains("d lacks the map country");
    }

    @Test
    void aMapWithTooFewCopiesIsAProblemAndUnsettlesTheCluster() {
        start(3);
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        world.network().tap((from, to, message) -> message.hasMapPull() ? null : message);
        world.node("c").wipe();
        cluster.start("c");
        world.runFor(millis(15_000));
        assertThat(status("a").getProblemsList())
                .singleElement()
                .asString()
                .contains("The map city has too few copies");
        assertThat(status("a").getUnsettled()).contains("map");
        assertThat(status("a").getNodesList())
                .filteredOn(Predicate.not(NodeStatus::getCaughtUp))
                .extracting(NodeStatus::getName)
                .containsExactly("c");

        world.network().tap((from, to, message) -> message);
        assertThat(cluster.awaitWhole("a", 3).getProblemsList()).isEmpty();
    }

    @Test
    void aDrainWaitsForTheThirdCopy() {
        start(3);
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        world.network().tap((from, to, message) -> message.hasMapPull() ? null : message);
        cluster.start("d");
        world.runFor(millis(3_000));
        cluster.drain("a", DrainRequest.newBuilder().setNode("c"));
        world.runFor(millis(15_000));
        assertThat(status("a").getNodesList()).noneMatch(NodeStatus::getDrained);

        world.network().tap((from, to, message) -> message);
        world.runFor(millis(20_000));
        assertThat(status("a").getNodesList()).anyMatch(NodeStatus::getDrained);
    }

    @Test
    void aSpaceThatARecoveryLosesLeavesNoMapToItsSuccessor() {
        start(3);
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        assertThat(taxis.put(putSpace("a", "taxis"), SECOND)).isEqualTo("done");
        // It keeps no copy of the ledger in so short a time.
        world.network().tap((from, to, message) -> to.node().equals("d") && message.hasLedger() ? null : message);
        cluster.start("d");
        world.runFor(millis(3_000));
        assertThat(world.node("d").mapFolder().list()).hasSize(2);
        cluster.leaveOnly("d");
        world.network().tap((from, to, message) -> message);
        cluster.confirm("d", cluster.look("d").getPlan());
        world.runFor(millis(5_000));
        assertThat(taxis.put(at("d"), SECOND)).isEqualTo(Configuration.LACKS_SECOND_DISK);
        assertThat(cluster.nodes.<Boolean>ask(reply -> at("d").maps().delete(Taxis.MAP, 0, reply)))
                .isEmpty();
        joinTwo("d");

        assertThat(at("d").spaces().find("taxis")).isEmpty();
        assertThat(maps(putSpace("d", "couriers"))).isEmpty();
        assertThat(maps(at("d"))).extracting(MapInfo::getHash).containsExactly(hash(FIRST));
    }

    @Test
    @ExpectedToFail(value = "K69: it is refused until the map has come", withExceptions = AssertionError.class)
    void aQueryWaitsForAMapThatIsOnItsWay() {
        joinWithSlowMap();
        taxis.ask(at("d"));
        world.runFor(millis(6_000));
        assertThat(taxis.refusals).isEmpty();
    }

    @Test
    void aNewWatchIsToldToKeepAskingForSuchAMap() {
        joinWithSlowMap();
        var riders = new Riders(taxis, at("d"), 1, true);
        world.runFor(millis(6_000));
        assertThat(riders.errors).singleElement().matches(receipt -> receipt.getNoRoom() && receipt.getSoon());

        riders.walk();
        world.runFor(millis(500));
        assertThat(riders.answered()).isOne();
    }

    @Test
    void butNotForOneThatTheNodeCannotTake() {
        start(4);
        leaveRoomOnlyForSmallMaps("d");
        assertThat(taxis.put(at("a"), LARGE)).isEqualTo("done");
        var riders = new Riders(taxis, at("d"), 1, true);
        world.runFor(millis(500));
        assertThat(riders.errors).singleElement().matches(receipt -> receipt.getNoRoom() && !receipt.getSoon());
    }

    @Test
    void aRegionMovesToAHostThatHasTheMap() {
        start(5);
        List<String> hosts = hostsOfFirstBox();
        List<String> others = new ArrayList<>(cluster.names);
        others.removeAll(hosts);
        String gateway = others.remove(others.size() - 1);
        others.forEach(this::leaveRoomOnlyForSmallMaps);
        hosts.stream().skip(1).forEach(this::leaveRoomOnlyForSmallMaps);
        taxis.put(at(gateway), LARGE);
        world.node(hosts.get(0)).powerLoss();
        world.runFor(millis(15_000));
        taxis.ask(at(gateway));
        world.runFor(millis(6_000));
        assertThat(taxis.refusals).isEmpty();
    }

    @Test
    void theLastHostWithAMapIsNotDrained() {
        start(5);
        String holder = hostsOfFirstBox().get(0);
        List<String> others = new ArrayList<>(cluster.names);
        others.remove(holder);
        String gateway = others.remove(0);
        others.forEach(this::leaveRoomOnlyForSmallMaps);
        assertThat(taxis.put(at(gateway), LARGE)).isEqualTo("done");

        assertThat(cluster.drain(holder, DrainRequest.newBuilder().setNode(gateway))
                        .getNodesList())
                .allMatch(node -> node.getDrainObstacle().isEmpty());
        assertThat(cluster.drain(holder, DrainRequest.newBuilder().setNode(holder))
                        .getNodesList())
                .filteredOn(node -> node.getName().equals(holder))
                .singleElement()
                .matches(node -> node.getDrainObstacle().contains("road map"));
        world.runFor(millis(10_000));
        assertThat(taxis.askAndCheck(at(holder))).containsExactly(hash(LARGE));
    }

    @Test
    void norIsTheLastGateway() {
        start(1);
        List.of("b", "c", "d").forEach(host -> cluster.nodes.startWithoutPort(host, cluster.names));
        cluster.awaitWhole("a", 4);
        assertThat(taxis.put(at("a"), LARGE)).isEqualTo("done");
        leaveRoomOnlyForSmallMaps("e");
        cluster.nodes.startWithoutRoles("e", cluster.names);
        world.runFor(millis(10_000));

        assertThat(cluster.drain("a", DrainRequest.newBuilder().setNode("a")).getNodesList())
                .filteredOn(node -> node.getName().equals("a"))
                .singleElement()
                .matches(node -> node.getDrainObstacle().contains("road map"));
    }

    @ParameterizedTest(name = "{0} ms")
    @ValueSource(ints = {150, 600})
    void queriesWaitForALateHostWhoseTwinLacksTheMap(int lateMs) {
        start(5);
        List<String> hosts = hostsOfFirstBox();
        String gateway = cluster.names.stream()
                .filter(Predicate.not(hosts::contains))
                .findFirst()
                .orElseThrow();
        leaveRoomOnlyForSmallMaps(hosts.get(1));
        assertThat(taxis.put(at(gateway), LARGE)).isEqualTo("done");

        world.network().hold(hosts.get(0), gateway);
        for (int passed = 0; passed < lateMs; passed += 50) {
            taxis.ask(at(gateway));
            world.runFor(millis(50));
        }
        world.network().heal();

        assertThat(taxis.check()).containsExactly(hash(LARGE));
    }

    /** The operator takes the next step as soon as the cluster says that it may. Maps are far slower to fetch than the ledger. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void everyAnswerHasTheLastMapAndNoMapIsLost(long seed) {
        cluster = new Disaster(seed, 3);
        world = cluster.world;
        taxis = new Taxis(world, FIRST);
        taxis.placeAll(at("a"));
        var random = new SplittableRandom(seed);
        Optional<Town> last = Optional.empty();
        for (int round = 0; round < 10; round++) {
            String victim = cluster.names.get(random.nextInt(3));
            List<String> others = new ArrayList<>(cluster.names);
            others.remove(victim);
            String gateway = others.get(random.nextInt(2));
            int fault = round < 3 ? round : random.nextInt(3);
            if (fault == 0) {
                world.network().isolate(List.of(victim));
            } else if (fault == 1) {
                world.node(victim).pause();
            } else {
                world.node(victim).powerLoss();
            }
            last = round % 4 == 2 ? Optional.empty() : Optional.of(TOWNS.get(round % 3));
            change(gateway, last);
            if (fault == 0) {
                world.network().heal();
            } else if (fault == 1) {
                world.node(victim).resume();
            } else {
                cluster.start(victim);
                world.runFor(millis(100));
            }
            checkAnswers(victim, last);
            cluster.awaitWhole(gateway, 3);

            if (round % 5 == 1) {
                cluster.names.forEach(this::replaceDisk);
            } else if (round == 7) {
                cluster.leaveOnly(others.toArray(String[]::new));
                world.node(others.get(0)).powerLoss();
                String id = cluster.confirm(
                                others.get(1), cluster.look(others.get(1)).getPlan())
                        .getClusterId();
                assertThat(id).isNotEmpty();
                for (String node : List.of(victim, others.get(0))) {
                    world.node(node).wipe();
                    cluster.start(node);
                }
                cluster.awaitWhole(others.get(1), 3);
            }
            world.runFor(millis(1_000));
            assertThat(maps(at(gateway))).noneMatch(MapInfo::getLost).hasSize(last.isPresent() ? 1 : 0);
            checkAnswers(gateway, last);
        }
    }

    private List<String> hostsOfFirstBox() {
        List<RegionStatus> regions = status("a").getRegionsList();
        RegionStatus box = regions.get(0);
        return regions.stream()
                .filter(region -> region.getWest() == box.getWest() && region.getSouth() == box.getSouth())
                .map(RegionStatus::getOwner)
                .toList();
    }

    private void joinWithSlowMap() {
        start(3);
        taxis.put(at("a"), FIRST);
        holdMapsBack(4_000);
        cluster.start("d");
        world.runFor(millis(3_000));
    }

    private void holdMapsBack(int millis) {
        long until = world.nanos() + millis(millis);
        world.network().tap((from, to, message) -> message.hasMapPull() && world.nanos() < until ? null : message);
    }

    private void replaceDisk(String node) {
        holdMapsBack(12_000);
        world.node(node).wipe();
        cluster.start(node);
        cluster.awaitWhole(node, 3);
    }

    /** Tries until it is acknowledged. */
    private void change(String gateway, Optional<Town> town) {
        for (int tries = 0; tries < 20; tries++, world.runFor(millis(200))) {
            if (town.isPresent()
                    ? taxis.put(at(gateway), town.get()).equals("done")
                    : cluster.nodes
                            .<Boolean>ask(reply -> at(gateway).maps().delete(Taxis.MAP, 0, reply))
                            .isPresent()) {
                return;
            }
        }
        Assertions.fail("The map could not be changed");
    }

    private void checkAnswers(String node, Optional<Town> last) {
        try {
            askFor(node, 3_000);
        } catch (BadInput unknown) {
            assertThat(last).as(unknown.getMessage()).isEmpty();
        }
        if (last.isEmpty()) {
            assertThat(taxis.answered).isEmpty();
            taxis.refusals.clear();
        } else {
            cluster.awaitWhole(node, 3);
            taxis.refusals.clear();
            assertThat(taxis.askAndCheck(at(node))).containsExactly(hash(last.get()));
        }
    }

    /** A node that has been away may refuse some. */
    private void askFor(String node, int millis) {
        for (int passed = 0; passed < millis; passed += 20) {
            taxis.ask(at(node));
            world.runFor(millis(20));
        }
        taxis.refusals.clear();
    }

    private void joinTwo(String survivor) {
        for (String node : List.of("a", "b")) {
            world.node(node).wipe();
            cluster.start(node);
        }
        cluster.awaitWhole(survivor, 3);
    }

    private void leaveRoomOnlyForSmallMaps(String node) {
        world.node(node)
                .diskBytes(
                        10L << 30,
                        (9L << 30)
                                - world.node(node).usedBytes()
                                - LARGE.map.file().limit() / 2);
    }

    private Ports putSpace(String node, String name) {
        Space space = Space.newBuilder().setName(name).build();
        cluster.nodes.<Space>ask(reply -> at(node).spaces().put(space, reply, Assertions::fail));
        world.runFor(millis(1_000));
        return at(node).spaces().find(name).orElseThrow();
    }

    private void start(int nodes) {
        cluster = new Disaster(1, nodes);
        world = cluster.world;
        taxis = new Taxis(world, FIRST);
        taxis.placeAll(at("a"));
    }

    private Ports at(String node) {
        return cluster.nodes.ports(node);
    }

    private ClusterStatus status(String node) {
        return cluster.nodes.status(node).orElseThrow();
    }

    private List<MapInfo> maps(Ports space) {
        return cluster.nodes.ask(space.maps()::list).orElseThrow().getMapsList();
    }

    private static String hash(Town town) {
        return RoadMap.text(town.map.hash());
    }
}
