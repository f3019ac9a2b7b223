package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.MapList;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Space;
import io.starling.cluster.port.Ports;
import io.starling.cluster.sim.World;
import io.starling.model.BadInput;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import io.starling.roads.plain.Town;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** Road maps and queries by road on whole nodes. Every answer is checked by the oracle. */
class RoadMapsTest {
    private static final Town FIRST = Town.ofCars(1);
    private static final Town SECOND = Town.ofCars(2);
    /** Its file has several pieces. */
    private static final Town LARGE = new Town(3, Profile.CAR, 133_900_000, 524_900_000, 50, 9_000);

    private Disaster cluster;
    private World world;
    private Taxis taxis;

    @Test
    void answersAreExactAcrossBordersWhileAMapIsReplacedAndAHostDies() {
        start(5);
        world.network().magnifyRegions(2_000);
        taxis.placeAll(at("a"));
        world.runFor(millis(8_000));
        assertThat(status().getRegionsCount()).isGreaterThan(8);
        assertThat(taxis.put(at("b"), FIRST)).isEqualTo("done");

        String victim = status().getLeader().equals("e") ? "d" : "e";
        List<String> replaced = List.of();
        for (int step = 0; step < 200; step++) {
            taxis.drive(at("a"), 5);
            taxis.ask(at(step % 2 == 0 ? "a" : "c"));
            if (step == 20) {
                replaced = taxis.beginPut(at("a"), Taxis.MAP, 0, taxis.know(SECOND));
            } else if (step == 30) {
                world.node(victim).powerLoss();
            }
            world.runFor(millis(20));
        }
        assertThat(replaced).containsExactly("done");
        assertThat(taxis.answered).anyMatch(each -> each.answer().getOffRoad());
        assertThat(taxis.check()).containsExactly(hash(FIRST), hash(SECOND));

        world.runFor(millis(31_000));
        assertThat(files("b")).containsExactly(hash(SECOND) + ".map");
    }

    @Test
    void standingResultsStayExactAndFreshThroughSplitsAReplacedMapAndALostHost() {
        start(5);
        taxis.placeAll(at("a"));
        assertThat(taxis.put(at("b"), FIRST)).isEqualTo("done");
        List<Riders> streams = List.of(new Riders(taxis, at("a"), 40, true), new Riders(taxis, at("c"), 40, false));
        world.network().magnifyRegions(2_000);
        drive(streams, 80, 100);
        assertThat(status().getRegionsCount()).isGreaterThan(8);
        assertThat(taxis.check()).containsExactly(hash(FIRST));

        assertThat(taxis.put(at("a"), SECOND)).isEqualTo("done");
        drive(streams, 30, 20);
        assertThat(streams).allSatisfy(riders -> assertThat(riders.maps()).containsExactly(hash(SECOND)));
        // Those who have just moved may be waiting for a box that splits.
        assertThat(world.runUntil(() -> streams.stream().allMatch(riders -> riders.answered() == 40), millis(200)))
                .isTrue();
        assertThat(streams).allSatisfy(riders -> assertThat(riders.maps()).containsExactly(hash(SECOND)));
        assertThat(streams).allMatch(riders -> riders.stale.isEmpty());

        world.node(status().getLeader().equals("e") ? "d" : "e").powerLoss();
        drive(streams, 50, 20);
        taxis.check();
        assertThat(streams).allMatch(riders -> riders.answered() == 40 && riders.errors.isEmpty());
    }

    @Test
    void aSlowSubscriberLearnsOfAReplacedMapAndADeletedOneEndsItsWatches() {
        start(3);
        taxis.placeAll(at("a"));
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        var riders = new Riders(taxis, at("b"), 10, true);
        world.runFor(millis(500));
        riders.backlogBytes = 100 << 20;
        assertThat(taxis.put(at("a"), SECOND)).isEqualTo("done");
        for (int step = 0; step < 20; step++) {
            taxis.drive(at("a"), 50);
            world.runFor(millis(20));
        }
        assertThat(riders.answered()).isEqualTo(10);
        assertThat(riders.maps()).containsExactly(hash(FIRST));
        riders.backlogBytes = 0;
        assertThat(taxis.check()).containsExactly(hash(FIRST), hash(SECOND));

        cluster.nodes.<Boolean>ask(reply -> at("a").maps().delete(Taxis.MAP, 0, reply));
        world.runFor(millis(2_000));
        assertThat(riders.errors)
                .hasSize(10)
                .allMatch(each -> each.getEnds() && each.getError().contains("there is no map 'city'"));
        assertThat(status().getNodesList()).allMatch(node -> node.getGateway().getQueries() == 0);
        riders.walk();
        world.runFor(millis(200));
        assertThat(riders.errors).hasSize(11).last().matches(each -> !each.getEnds() && !each.getNoRoom());
    }

    @Test
    void everyGatewayGoesByAPutOnceItReturns() {
        start(3);
        taxis.placeAll(at("a"));
        world.network().lengthen("c", status().getLeader(), millis(30));
        for (Town town : List.of(FIRST, SECOND, FIRST)) {
            assertThat(taxis.put(at("b"), town)).isEqualTo("done");
            cluster.names.forEach(node -> taxis.ask(at(node)));
            assertThat(taxis.check()).containsExactly(hash(town));
        }
        assertThat(cluster.nodes.<Boolean>ask(reply -> at("b").maps().delete(Taxis.MAP, 0, reply)))
                .contains(true);
        cluster.names.forEach(node -> assertThatThrownBy(() -> taxis.ask(at(node)))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("there is no map 'city'"));
        assertThat(cluster.nodes.<Boolean>ask(reply -> at("b").maps().delete(Taxis.MAP, 0, reply)))
                .contains(false);
    }

    @Test
    void aMapOutlivesAPowerCutALostDiskAndDamage() {
        start(3);
        taxis.placeAll(at("a"));
        assertThat(taxis.put(at("a"), LARGE)).isEqualTo("done");
        cluster.leaveOnly();
        world.node("b").mapFolder().corrupt(new SplittableRandom(1));
        cluster.names.forEach(cluster::start);
        cluster.awaitWhole("a", 3);
        assertThat(list("b").getMapsList()).extracting(MapInfo::getHash).containsExactly(hash(LARGE));

        world.node("a").wipe();
        cluster.start("a");
        // It must never say that there is no such map.
        assertThat(world.runUntil(() -> at("a").maps().find(Taxis.MAP).isPresent(), millis(10_000)))
                .isTrue();
        world.node("c").mapFolder().corrupt(new SplittableRandom(2));
        world.runFor(millis(15_000));
        for (String node : cluster.names) {
            assertThat(RoadMap.open(world.node(node).mapFolder().readWhole(hash(LARGE) + ".map"))
                            .hash())
                    .isEqualTo(LARGE.map.hash());
        }
        taxis.askAndCheck(at("a"));
    }

    @Test
    void aHostThatLacksTheMapLeavesItsPartsToItsTwins() {
        start(3);
        world.network().magnifyRegions(2_000);
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        world.network().tap((from, to, message) -> message.hasMapPull() ? null : message);
        cluster.start("d");
        cluster.awaitWhole("a", 4);
        taxis.placeAll(at("a"));
        world.runFor(millis(25_000));
        assertThat(status().getRegionsList())
                .anyMatch(region -> region.getOwner().equals("d") && region.getShare() > 0);
        assertThat(status().getProblemsList()).anyMatch(line -> line.contains("d lacks the map city"));
        assertThat(list("a").getMaps(0).getNodesLacking()).isOne();
        taxis.askAndCheck(at("a"));

        taxis.ask(at("d"));
        assertThat(taxis.refusals).hasSize(2).allMatch(words -> words.contains("does not have the map city yet"));
        taxis.refusals.clear();
        var riders = new Riders(taxis, at("d"), 1, true);
        world.runFor(millis(200));
        assertThat(riders.errors).singleElement().matches(Receipt::getNoRoom);
        world.network().tap((from, to, message) -> message);
        world.runFor(millis(18_000));
        taxis.askAndCheck(at("d"));
    }

    @Test
    void aPutThatFailsChangesNothing() {
        start(3);
        taxis.placeAll(at("a"));
        long before = list("a").getVersion();
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");

        assertThat(taxis.put(at("a"), Taxis.MAP, 0, SECOND.map.file().limit(5_000)))
                .contains("damaged or cut short");
        assertThat(taxis.put(at("a"), Taxis.MAP, 0, ByteBuffer.allocate(0))).contains("empty");
        assertThat(taxis.put(at("a"), Taxis.MAP, before, SECOND.map.file())).contains("Another call has put");
        assertThat(taxis.put(at("a"), Taxis.MAP, before, FIRST.map.file())).isEqualTo("done");
        world.node("b").diskBytes(10L << 30, (9L << 30) + (1 << 20));
        world.node("c").diskBytes(10L << 30, (9L << 30) + (1 << 20));
        assertThat(taxis.put(at("b"), Taxis.MAP, 0, LARGE.map.file()))
                .contains("b cannot take the map: its disk is too full");
        assertThat(taxis.put(at("a"), Taxis.MAP, 0, LARGE.map.file())).contains("Two disks must have the map");

        assertThat(taxis.askAndCheck(at("b"))).containsExactly(hash(FIRST));
        assertThat(files("b")).containsExactly(hash(FIRST) + ".map");
    }

    @Test
    void aPutOutlastsItsLeader() {
        start(5);
        taxis.placeAll(at("a"));
        String leader = status().getLeader();
        String gateway = leader.equals("a") ? "b" : "a";
        List<String> outcome = taxis.beginPut(at(gateway), Taxis.MAP, 0, taxis.know(FIRST));
        world.runUntil(() -> files("e").contains(hash(FIRST) + ".map"), millis(5_000));
        world.node(leader).powerLoss();
        world.runFor(millis(5_000));
        assertThat(outcome).containsExactly("done");
        taxis.askAndCheck(at(gateway));
    }

    @Test
    void aNodeThatJoinsUnderALeaderWithoutAPlanNeverSaysThatThereIsNoSuchMap() {
        start(3);
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        String leader = status().getLeader();
        List<String> toldOfNone = new ArrayList<>();
        world.network().tap((from, to, message) -> {
            if (message.getMember().getPoll().getCluster() != 0
                    && !message.getMember().getPoll().hasMaps()) {
                toldOfNone.add(to.node());
            }
            return message;
        });
        cluster.start("d");
        world.node(leader).powerLoss();
        assertThat(world.runUntil(() -> at("d").maps().find(Taxis.MAP).isPresent(), millis(10_000)))
                .isTrue();
        assertThat(toldOfNone).isEmpty();
    }

    @Test
    void aMapBelongsToItsSpaceAndGoesWithIt() {
        start(3);
        Space space = Space.newBuilder().setName("rides").build();
        cluster.nodes.<Space>ask(reply -> at("a").spaces().put(space, reply, Assertions::fail));
        world.runFor(millis(1_000));
        Ports rides = at("b").spaces().find("rides").orElseThrow();
        var others = new Taxis(world, SECOND);
        taxis.placeAll(rides);
        others.placeAll(at("a"));
        assertThat(taxis.put(rides, FIRST)).isEqualTo("done");
        assertThat(list("a").getMapsList()).isEmpty();
        assertThat(others.put(at("a"), SECOND)).isEqualTo("done");
        assertThat(taxis.askAndCheck(rides)).containsExactly(hash(FIRST));
        assertThat(others.askAndCheck(at("b"))).containsExactly(hash(SECOND));

        var request = DeleteSpaceRequest.newBuilder().setName("rides").build();
        cluster.nodes.<Boolean>ask(reply -> at("a").spaces().delete(request, reply));
        world.runFor(millis(33_000));
        assertThat(files("c")).containsExactly(hash(SECOND) + ".map");
    }

    @Test
    void aRecoveryWithoutAnyVoterKeepsTheMaps() {
        start(4);
        taxis.placeAll(at("a"));
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        String survivor = status().getNodesList().stream()
                .filter(node -> !node.getVoter())
                .findAny()
                .orElseThrow()
                .getName();
        cluster.leaveOnly(survivor);
        cluster.recover(survivor);
        assertThat(list(survivor).getMapsList()).extracting(MapInfo::getHash).containsExactly(hash(FIRST));
    }

    @Test
    void aDrainWaitsWhileItsNodeHasOneOfTheLastCopies() {
        start(3);
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        world.network().tap((from, to, message) -> message.hasMapPull() ? null : message);
        List.of("d", "e").forEach(cluster::start);
        world.runFor(millis(10_000));
        List.of("b", "c")
                .forEach(node -> cluster.drain("a", DrainRequest.newBuilder().setNode(node)));
        world.runFor(millis(30_000));
        assertThat(status().getNodesList()).noneMatch(NodeStatus::getDrained);

        world.network().tap((from, to, message) -> message);
        world.runFor(millis(20_000));
        assertThat(status().getNodesList()).filteredOn(NodeStatus::getDrained).hasSize(2);
    }

    @Test
    void aMapThatNoNodeHasIsNamedAndCanBePutAgain() {
        start(3);
        taxis.placeAll(at("a"));
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        cluster.leaveOnly();
        cluster.names.forEach(node -> world.node(node).mapFolder().delete(hash(FIRST) + ".map"));
        cluster.names.forEach(cluster::start);
        world.runFor(millis(30_000));
        assertThat(list("a").getMaps(0).getLost()).isTrue();
        assertThat(status().getProblemsList()).anyMatch(line -> line.contains("No running node has the map city"));
        assertThat(taxis.put(at("a"), "other", 0, SECOND.map.file())).isEqualTo("done");
        assertThat(taxis.put(at("a"), FIRST)).isEqualTo("done");
        taxis.askAndCheck(at("b"));
    }

    private void start(int nodes) {
        cluster = new Disaster(1, nodes);
        world = cluster.world;
        taxis = new Taxis(world, FIRST);
    }

    private void drive(List<Riders> streams, int steps, int stepMillis) {
        for (int step = 0; step < steps; step++) {
            taxis.drive(at("a"), 5);
            streams.forEach(Riders::walk);
            world.runFor(millis(stepMillis));
        }
    }

    private Ports at(String node) {
        return cluster.nodes.ports(node);
    }

    private ClusterStatus status() {
        return cluster.nodes.status("a").orElseThrow();
    }

    private MapList list(String node) {
        return cluster.nodes.ask(at(node).maps()::list).orElseThrow();
    }

    private List<String> files(String node) {
        return world.node(node).mapFolder().list();
    }

    private static String hash(Town town) {
        return RoadMap.text(town.map.hash());
    }
}
