package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.GetReply;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that are far apart serve, and a minority of them still refuses within a second. */
class LongLinksTest {
    private static final List<String> SEEDS = List.of("a", "b", "c", "d", "e", "f", "g");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private List<String> all = List.of();
    private long seq;

    @ParameterizedTest
    @CsvSource({"2, 260", "3, 110", "3, 160", "3, 260", "3, 350", "4, 200", "7, 260"})
    void everyNodeServesWithoutABreak(int size, int tripMillis) {
        start(size, tripMillis);

        assertServing(all);
    }

    @Test
    void soDoFortyNineNodes() {
        start(49, 260);

        assertServing(all.subList(0, 3));
    }

    @ParameterizedTest
    @CsvSource({"50, 260", "70, 160"})
    void soDoMoreThanAGatewaysWitnessesAreAMajorityOf(int size, int tripMillis) {
        start(size, tripMillis);

        assertServing(all.subList(0, 3));
    }

    @ParameterizedTest(name = "with the leader: {0}")
    @ValueSource(booleans = {false, true})
    void aMinorityOfThoseRefusesWithinASecond(boolean withLeader) {
        start(51, 160);
        assertServing(all.subList(0, 3));
        String leader = nodes.status("a").orElseThrow().getLeader();
        List<String> minority = Stream.concat(
                        Stream.of(leader).filter(node -> withLeader),
                        all.stream().filter(node -> !node.equals(leader)))
                .limit(25)
                .toList();

        world.network().isolate(minority);
        world.runFor(millis(1_000));

        assertThat(world.runUntil(
                        () -> minority.stream().filter(SEEDS::contains).anyMatch(this::isReady), millis(3_000)))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"3, 260, 0, 1", "3, 260, 1, 2", "5, 160, 0, 2", "5, 260, 0, 2", "5, 260, 1, 3"})
    void aMinorityRefusesWithinASecondAndTheRestGoOn(int size, int tripMillis, int from, int to) {
        start(size, tripMillis);
        assertServing(all);
        int leader = all.indexOf(nodes.status("a").orElseThrow().getLeader());
        List<String> minority = IntStream.range(from, to)
                .mapToObj(i -> all.get((leader + i) % size))
                .toList();

        world.network().isolate(minority);
        world.runFor(millis(1_000));

        assertThat(world.runUntil(() -> minority.stream().anyMatch(this::isReady), millis(15_000)))
                .isFalse();
        assertServing(all.stream().filter(node -> !minority.contains(node)).toList());
        world.network().heal();
        lengthen(tripMillis);
        world.runFor(millis(30_000));
        assertServing(all);
    }

    @ParameterizedTest
    @CsvSource({"160, false", "160, true", "260, false", "260, true", "350, true"})
    void slowCutsAreNoOutageThatProlongsAClaim(int tripMillis, boolean writing) {
        start(3, tripMillis);
        long expires = claim();

        for (int i = 0; i < 12; i++) {
            if (writing) {
                assertThat(nodes.place(all.get(i % 3), ++seq)).isEqualTo(Outcome.APPLIED);
            }
            world.runFor(millis(700 + 20 * i));
        }

        assertThat(expires()).isEqualTo(expires);
    }

    @Test
    void aRealOutageStillProlongsIt() {
        start(3, 260);
        long expires = claim();

        all.forEach(node -> world.node(node).pause());
        world.runFor(millis(2_000));
        all.forEach(node -> world.node(node).resume());
        world.runFor(millis(15_000));

        assertThat(expires() - expires).isBetween(2_000_000L, 10_000_000L);
    }

    @Test
    void aCutIsPublishedHoweverLongItsCommitTakes() {
        start(3, 0);
        List<Long> published = new ArrayList<>();
        world.network().tap((from, to, message) -> {
            if (to.node().equals("a") && message.getCuts().hasNotice()) {
                published.add(message.getCuts().getNotice().getNumber());
            }
            return message;
        });

        for (int tripMillis = 10; tripMillis <= 450; tripMillis += 10) {
            lengthen(tripMillis);
            world.runFor(millis(200));
        }
        published.clear();
        world.runFor(millis(10_000));

        assertThat(published).hasSizeGreaterThan(15);
    }

    private long claim() {
        assertThat(nodes.place("a", ++seq)).isEqualTo(Outcome.APPLIED);
        var mark = Mark.newBuilder().addAdd("claimed").setHolder("ride").setKey("ride");
        var claim = Write.newBuilder()
                .setOp(Write.Op.MARK)
                .setId("car")
                .setTtlSeconds(100)
                .setMark(mark);
        assertThat(nodes.write("a", claim.build())).isEqualTo(Outcome.APPLIED);
        return expires();
    }

    private long expires() {
        return lookUp("b").getObject().getMarkExpiresOrThrow("claimed");
    }

    private GetReply lookUp(String node) {
        return nodes.<GetReply>ask(reply -> nodes.ports(node).writes().get("car", reply))
                .orElseThrow();
    }

    private void start(int size, int tripMillis) {
        all = IntStream.range(0, size)
                .mapToObj(i -> i < SEEDS.size() ? SEEDS.get(i) : "n" + i)
                .toList();
        List<String> seeds = all.stream().filter(SEEDS::contains).toList();
        lengthen(tripMillis);
        all.forEach(name -> nodes.start(name, seeds));
        world.runFor(millis(20_000));
    }

    private void lengthen(int tripMillis) {
        all.forEach(from -> all.stream()
                .filter(to -> !to.equals(from))
                .forEach(to -> world.network().lengthen(from, to, millis(tripMillis) / 2)));
    }

    private void assertServing(List<String> some) {
        world.runUntil(() -> !some.stream().allMatch(this::isReady), millis(10_000));
        for (String node : some) {
            assertThat(nodes.ports(node).queries().unready()).as(node).isEmpty();
        }
        for (String node : some) {
            assertThat(nodes.place(node, ++seq)).isEqualTo(Outcome.APPLIED);
            assertThat(lookUp(node).getObject().getSeq()).isEqualTo(seq);
        }
    }

    private boolean isReady(String node) {
        return nodes.ports(node).queries().unready().isEmpty();
    }
}
