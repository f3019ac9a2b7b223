package io.starling.cluster.spaces;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.Members;
import io.starling.api.v1.Member;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.QueryPort;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** Whole nodes with their usual limits, where so many riders want one of a few vans that their gateway opens mirrors. */
class MirroredSpacesTest extends ThreeNodes {
    private static final List<String> SPACES = List.of("default", "rides", "couriers");
    private static final int RIDERS = 2500;

    private long seq;

    private final class Riders implements QueryPort.Subscriber {
        private final Map<String, Integer> numbers = new HashMap<>();
        private final Map<Integer, Members> results = new HashMap<>();
        private final QueryPort.Stream stream;

        Riders(String space) {
            stream = in("b", space).queries().open(this);
            IntStream.range(0, RIDERS).forEach(rider -> {
                Query.Builder query = wantingVans();
                query.getNearestBuilder().setLon(12.9).setLat(52 + rider * 1e-6);
                watch("rider-" + rider, query);
            });
        }

        void watch(String name, Query.Builder query) {
            var request = WatchRequest.newBuilder();
            request.addOpsBuilder().getWatchBuilder().setName(name).setQuery(query);
            stream.submit(request.build());
        }

        List<String> resultOf(String name) {
            return results.get(numbers.get(name)).ranked().stream()
                    .map((Member van) -> van.getId() + " at " + van.getLonE7() / 1e7)
                    .toList();
        }

        void allHave(String... vans) {
            assertThat(IntStream.range(0, RIDERS)
                            .mapToObj(rider -> resultOf("rider-" + rider))
                            .distinct())
                    .containsExactly(List.of(vans));
        }

        @Override
        public void frame(ByteString bytes) {
            WatchFrame frame = Encodings.parse(WatchFrame.parser(), ByteString.copyFrom(bytes.toByteArray()));
            frame.getReceiptsList().forEach(receipt -> numbers.put(receipt.getName(), receipt.getNumber()));
            frame.getResultsList()
                    .forEach(result -> results.computeIfAbsent(result.getNumber(), number -> new Members())
                            .apply(result.getChange()));
        }

        @Override
        public long backlogBytes() {
            return 0;
        }

        @Override
        public void ended(String reason) {
            Assertions.fail(reason);
        }
    }

    MirroredSpacesTest() {
        IntStream.range(0, 300).forEach(car -> report("default", "car-" + car, 13 + car * 1e-3, "car"));
        world.runFor(millis(5_000));
    }

    @Test
    void spacesWithTheSameScarceTagSeeOnlyTheirOwnObjects() {
        SPACES.stream().skip(1).forEach(space -> put(named(space)));
        world.runFor(millis(500));
        SPACES.forEach(space -> report(space, "van", 13 + SPACES.indexOf(space), "van"));
        List<Riders> riders = SPACES.stream().map(this::mirrored).toList();

        report("rides", "van", 13.5, "van");
        report("couriers", "other", 13.25, "van");
        world.runFor(millis(200));

        riders.get(0).allHave("van at 13.0");
        riders.get(1).allHave("van at 13.5");
        riders.get(2).allHave("other at 13.25", "van at 15.0");
    }

    @Test
    void aGuestFollowsItsCentreWhichIsNoMember() {
        report("default", "west", 13.1, "van");
        report("default", "east", 13.3, "van");
        report("default", "leader", 13.0, "van");
        Riders riders = mirrored("default");
        long before = placings();

        Query.Builder escort = wantingVans();
        escort.getNearestBuilder().setOf("leader");
        riders.watch("escort", escort);
        world.runFor(millis(300));
        assertThat(riders.resultOf("escort")).containsExactly("west at 13.1", "east at 13.3");
        report("default", "leader", 13.4, "van");
        world.runFor(millis(300));

        assertThat(riders.resultOf("escort")).containsExactly("east at 13.3", "west at 13.1");
        assertThat(placings()).as("its start and its move").isEqualTo(before + 2);
        riders.allHave("west at 13.1", "east at 13.3", "leader at 13.4");
    }

    private Riders mirrored(String space) {
        long before = placings();
        var riders = new Riders(space);
        assertThat(world.runUntil(() -> placings() >= before + RIDERS, millis(3_000)))
                .as("all riders are guests")
                .isTrue();
        world.runFor(millis(200));
        return riders;
    }

    private long placings() {
        return world.meters.total("mirror_placings_total");
    }

    private void report(String space, String id, double lon, String tag) {
        Write.Builder write =
                Write.newBuilder().setId(id).setSeq(++seq).setLon(lon).setLat(52);
        write.getTagsBuilder().addValues(tag);
        in("a", space)
                .writes()
                .write(
                        WriteRequest.newBuilder().addWrites(write).build(),
                        reply -> assertThat(reply.getOutcomes(0)).isEqualTo(Outcome.APPLIED));
    }

    private static Query.Builder wantingVans() {
        Query.Builder query = Query.newBuilder();
        query.getNearestBuilder().setK(5);
        query.getFilterBuilder().addAll("van");
        return query;
    }
}
