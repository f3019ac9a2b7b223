package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DifferingCopiesTest {
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final int SHARD = IdBytes.shard("car".getBytes(ISO_8859_1));

    /** Every shard has had its turn by then, and the verdict its effect. */
    private static final long CHECKED_NANOS = millis(22_000);

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private final Set<String> clones = new HashSet<>();
    private boolean losesDigests;

    @BeforeEach
    void start() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
    }

    @Test
    void aCopyThatDiffersFromTwoOthersIsReplacedAndSoIsWhatItFed() {
        String feeder = findFeeder();
        reportWithOtherTagsAt(Map.of(feeder, "free"));
        assertThat(ALL).anyMatch(gateway -> queriedTag(gateway).orElseThrow().equals("free"));

        world.runFor(CHECKED_NANOS);

        assertThat(status().getProblemsList())
                .singleElement()
                .asString()
                .contains("Node " + feeder, "shard " + SHARD, "differed");
        assertAllShowBusy();
        ALL.forEach(name -> world.node(name).powerLoss());
        start();
        assertAllShowBusy();
    }

    @Test
    void withoutAMajorityTheClusterRefuses() {
        reportWithOtherTagsAt(Map.of("a", "free", "b", "away"));

        world.runFor(CHECKED_NANOS);

        assertThat(status().getProblems(0)).contains("shard " + SHARD, "no majority");
        assertThat(ALL)
                .allMatch(gateway ->
                        queriedTag(gateway).isEmpty() && storedTag(gateway).isEmpty());
        assertThat(nodes.place("a", 2)).isEqualTo(Outcome.REFUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWrongCopyAndItsCloneDoNotOutvoteTheRightOne(boolean restart) {
        awaitComparison();
        reportWithOtherTagsAt(Map.of("a", "free"));
        cloneAToC();
        if (restart) {
            ALL.forEach(name -> world.node(name).powerLoss());
            start();
        }

        world.runFor(CHECKED_NANOS);

        assertThat(status().getProblemsList())
                .noneMatch(problem -> problem.contains("discarded"))
                .anyMatch(problem -> problem.contains("no majority"));
    }

    @Test
    void aRestartEndsNoDispute() {
        reportWithOtherTagsAt(Map.of("a", "free", "b", "away"));
        world.runFor(CHECKED_NANOS);

        ALL.forEach(name -> world.node(name).powerLoss());
        ALL.forEach(name -> nodes.start(name, ALL));

        for (int look = 0; look < 100; look++) {
            world.runFor(millis(100));
            assertThat(storedTag("a")).isEmpty();
        }
        assertThat(status().getProblems(0)).contains("shard " + SHARD, "no majority");
    }

    @Test
    void aThirdCopyEndsADisputeThatHasOutlastedARestart() {
        reportWithOtherTagsAt(Map.of("a", "free"));
        world.network()
                .tap((from, to, message) ->
                        from.node().equals("c") && message.getLedger().hasDigest() ? null : message);
        world.runFor(CHECKED_NANOS);
        assertThat(status().getProblems(0)).contains("no majority");
        world.network().tap((from, to, message) -> message);

        ALL.forEach(name -> world.node(name).crash());
        start();

        assertAllShowBusy();
        assertThat(ALL)
                .allSatisfy(
                        name -> assertThat(world.node(name).disk(Address.LEDGER).list())
                                .noneMatch(file -> file.startsWith("disputed")));
    }

    @Test
    void theLastRightCopyCatchesUpFromTheLogsThoughAnImageIsSmaller() {
        assertThat(tagOfTheLastRightCopyAfter(6)).isNotEqualTo(Optional.of("free"));
    }

    @Test
    void onceTheLogsAreGoneItTakesAChangeOfTheOnlyOtherCopyForAWriteThatItMissed() {
        assertThat(tagOfTheLastRightCopyAfter(45)).contains("free");
    }

    /** The copy on "a" is wrong, and "c" loses its disk while "b" takes so long to read its own. */
    private Optional<String> tagOfTheLastRightCopyAfter(int readingSeconds) {
        awaitComparison();
        reportWithOtherTagsAt(Map.of("a", "free"));
        world.runFor(millis(1000));
        world.node("b").crash();
        long readingNanos = millis(4000 + 1000L * readingSeconds);
        world.node("b").laneDelay(readingNanos, readingNanos + 1);
        nodes.start("b", ALL);
        world.node("b").laneDelay(millis(1), millis(2));
        world.runFor(millis(1500));
        String neighbour = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "van-" + i)
                .filter(id -> IdBytes.shard(id.getBytes(ISO_8859_1)) == SHARD)
                .findFirst()
                .orElseThrow();
        for (int seq = 1; seq <= 60; seq++) {
            var request = WriteRequest.newBuilder();
            for (int part = 0; part < 80; part++) {
                String suffix = "x".repeat(90) + part;
                request.addWritesBuilder()
                        .setId(neighbour)
                        .setSeq(80L * seq + part)
                        .setLon(1)
                        .setLat(1)
                        .getTagsBuilder()
                        .addAllValues(IntStream.range(0, 40)
                                .mapToObj(tag -> tag + suffix)
                                .toList());
            }
            nodes.ports("a").writes().write(request.build(), reply -> {});
            world.runFor(millis(15));
        }
        world.runFor(millis(1000));
        wipe("c");
        world.runFor(millis(1000L * readingSeconds) + CHECKED_NANOS);
        return storedTag("b");
    }

    @Test
    void statusNeverAllowsTheLastRightCopyToBeWiped() {
        awaitComparison();
        reportWithOtherTagsAt(Map.of("a", "free"));
        takeImagesOnlyFrom("a");
        wipe("c");
        world.runUntil(() -> status().getProblemsCount() > 0, millis(2000));

        for (int look = 0; look < 80; look++) {
            world.runFor(millis(100));
            assertThat(status().getProblemsList()).isNotEmpty();
        }
        assertThat(status().getProblems(0)).contains("shard " + SHARD, "no majority");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRightCopiesAreNotDroppedForClonesOfAWrongOne(boolean digestsAreLostAtFirst) {
        awaitComparison();
        reportWithOtherTagsAt(Map.of("a", "free"));
        takeImagesOnlyFrom("a");
        losesDigests = digestsAreLostAtFirst;

        nodes.start("d", ALL);
        nodes.start("e", ALL);
        world.runFor(millis(2000));
        for (String name : List.of("b", "c")) {
            var drain = DrainRequest.newBuilder().setNode(name).build();
            assertThat(nodes.<ClusterStatus>ask(
                            reply -> nodes.ports("a").admin().drain(drain, reply)))
                    .isPresent();
        }
        world.runFor(millis(12_000));
        world.network().tap((from, to, message) -> message);
        world.runFor(CHECKED_NANOS);

        assertThat(status().getShards(SHARD).getReplicasList()).containsExactlyInAnyOrder("a", "d", "e");
        assertThat(storedTag("a")).contains("busy");
        assertThat(queriedTag("a")).contains("busy");
    }

    @Test
    void aCloneHasItsOwnVoteOnceItHasBeenCompared() {
        assertThat(nodes.place("a", 0)).isEqualTo(Outcome.APPLIED);
        cloneAToC();
        assertThat(status().getShards(SHARD).getCopies()).isEqualTo(3);
        awaitComparison();
        reportWithOtherTagsAt(Map.of("b", "free"));

        world.runFor(CHECKED_NANOS);

        assertAllShowBusy();
    }

    /** It need not be the first in the shard's list, since hosts turn to other copies by themselves. */
    private String findFeeder() {
        List<String> feeders = new ArrayList<>();
        world.network().tap((from, to, message) -> {
            if (message.getFeed().toByteString().toString(ISO_8859_1).contains("car")) {
                feeders.add(from.node());
            }
            return message;
        });
        assertThat(nodes.place("a", 0)).isEqualTo(Outcome.APPLIED);
        world.runUntil(() -> !feeders.isEmpty(), millis(1000));
        return feeders.get(0);
    }

    private void awaitComparison() {
        var compared = new AtomicBoolean();
        world.network().tap((from, to, message) -> {
            if (message.getLedger().hasDigest()
                    && message.getLedger().getDigest().getShard() == SHARD) {
                compared.set(true);
            }
            return message;
        });
        world.runUntil(compared::get, CHECKED_NANOS);
        world.runFor(millis(500));
    }

    private void takeImagesOnlyFrom(String source) {
        world.network().tap((from, to, message) -> {
            var changed = message.toBuilder();
            if (message.getLedger().getDigest().getClonedFrom().equals(source)) {
                clones.add(from.node());
            }
            if (!from.node().equals(source) && message.getLedger().hasImageChunk()) {
                changed.getLedgerBuilder().getImageChunkBuilder().clearParts();
            } else if (losesDigests && message.getLedger().hasDigest()) {
                changed.getLedgerBuilder().clearDigest();
            }
            return changed.build();
        });
    }

    private void wipe(String name) {
        world.node(name).crash();
        world.node(name).wipe();
        nodes.start(name, ALL);
    }

    private void cloneAToC() {
        takeImagesOnlyFrom("a");
        wipe("c");
        world.runFor(millis(8000));
        assertThat(clones).contains("c");
    }

    private void reportWithOtherTagsAt(Map<String, String> tagsByNode) {
        world.network().tap((from, to, message) -> {
            if (!message.getLedger().hasBatches()) {
                return message;
            }
            String bytes = message.toByteString()
                    .toString(ISO_8859_1)
                    .replace("busy", tagsByNode.getOrDefault(to.node(), "busy"));
            return Encodings.parse(Envelope.parser(), ByteString.copyFrom(bytes, ISO_8859_1));
        });
        var report = Write.newBuilder()
                .setId("car")
                .setSeq(1)
                .setLon(13)
                .setLat(52)
                .setTags(Tags.newBuilder().addValues("busy"));
        assertThat(nodes.write("a", report.build())).isEqualTo(Outcome.APPLIED);
    }

    private void assertAllShowBusy() {
        for (String gateway : ALL) {
            assertThat(queriedTag(gateway)).contains("busy");
            assertThat(storedTag(gateway)).contains("busy");
        }
    }

    private Optional<String> queriedTag(String gateway) {
        var query = Query.newBuilder();
        query.getCircleBuilder().setLon(13).setLat(52).setMeters(10);
        return nodes.<Answers>ask(reply -> nodes.ports(gateway).queries().query(query.build(), reply))
                .map(answer -> answer.decoded().getMembers(0).getTags(0));
    }

    private Optional<String> storedTag(String gateway) {
        return nodes.<GetReply>ask(reply -> nodes.ports(gateway).writes().get("car", reply))
                .map(car -> car.getObject().getTags(0));
    }

    private ClusterStatus status() {
        return nodes.status("a").orElseThrow();
    }
}
