package io.starling.cluster.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.feed.FeedReader;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.sim.World;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrewTest {
    private final List<String> heard = new ArrayList<>();
    private final List<HostedRegion> regions;
    private final Env env;
    private Crew crew;
    private Crew.Shift<HostedRegion> shift;
    private int cores = 4;
    private int ownCores = Integer.MAX_VALUE;
    private long nanos;
    private long nanosPerRegion;
    private int threadsUsed;
    private float ownCpu;

    CrewTest() {
        var node = new World(1).node("host");
        node.boot().spawn(Address.FIRST_HOST, own -> (from, message) -> {});
        env = new ForwardingEnv(node.env(Address.FIRST_HOST)) {
            @Override
            public long nanos() {
                return nanos;
            }

            @Override
            public int threadsFor(long workNanos) {
                return 1;
            }

            @Override
            public float cpu() {
                return ownCpu;
            }

            @Override
            public int cores() {
                return cores;
            }

            @Override
            public int ownCores() {
                return Math.min(cores, ownCores);
            }

            @Override
            public void inParallel(int jobs, int threads, Job job) {
                threadsUsed = threads;
                super.inParallel(jobs, threads, job);
            }
        };
        var feeds = new FeedReader(env, 1 << 20, () -> {});
        regions = LongStream.range(0, 6)
                .mapToObj(id -> new HostedRegion(
                        env, id, Box.GLOBE, feeds.open(id, Box.GLOBE), new QueryRoom(env.room(), 1 << 30)))
                .toList();
        shift = newShift();
    }

    private Crew.Shift<HostedRegion> newShift() {
        crew = new Crew(env, 2, this::hear);
        return crew.newShift(region -> region.id, (region, hand) -> {
            nanos += nanosPerRegion;
            hand.results.partial(region.id, 3, 1.5, false, new byte[] {9, 8, 7, 6}, 1, 2);
            hand.results.pieceEnded(region.id);
            hand.results.partial(region.id, 4, 0, true, new byte[100_000], 0, 100_000);
        });
    }

    @Test
    void helpersAreWokenOnlyWhileThereIsMuchWork() {
        assertThat(rounds(5, 450_000)).isEqualTo(1);
        assertThat(rounds(2, 600_000)).isEqualTo(2);
        assertThat(rounds(2, 900_000)).isEqualTo(3);
        assertThat(rounds(2, 20_000_000)).isEqualTo(4);
        assertThat(rounds(10, 200_000)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "3, 3", "16, 4"})
    void aCrewOfTwoGrowsToTwiceThatWithinItsCores(int nodeCores, int threads) {
        cores = nodeCores;
        shift = newShift();
        assertThat(rounds(2, 20_000_000)).isEqualTo(threads);
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "3, 3"})
    void andWithinThoseThatOtherActorsLeaveIt(int left, int threads) {
        assertThat(rounds(2, 20_000_000)).isEqualTo(4);
        ownCores = left;
        assertThat(rounds(1, 20_000_000)).isEqualTo(threads);
    }

    @Test
    void lastingWorkGetsMoreThreadsThanThatAndABurstDoesNot() {
        ownCores = 2;
        ownCpu = 0.75f;
        assertThat(reportedRounds(3, 20_000_000)).as("a burst").isEqualTo(2);
        assertThat(reportedRounds(100, 20_000_000)).as("12 s of it").isEqualTo(3);

        nanos += 10_000_000_000L;
        assertThat(reportedRounds(2, 20_000_000)).as("a burst after a rest").isEqualTo(2);
    }

    @Test
    void eachRegionsResultsComeTheSameFromAHelper() {
        rounds(1, 0);
        List<String> alone = List.copyOf(heard);
        assertThat(rounds(3, 20_000_000)).isEqualTo(4);

        assertThat(heard).hasSize(3 * regions.size());
        for (HostedRegion region : regions) {
            assertThat(heard).containsSequence(alone.subList(3 * (int) region.id, 3 * (int) region.id + 3));
        }
    }

    @Test
    void aRegionThatWorksAloneGetsTheOtherThreadsAndTheirResultsKeepTheirPlace() {
        Crew.Shift<HostedRegion> crowd = new Crew(env, 2, this::hear).newShift(region -> 0, (region, hand) -> {
            assertThat(hand.threadsFor(1_000_000)).isEqualTo(1);
            hand.results.putOff(1);
            hand.share(4, hand.threadsFor(100_000_000), (job, thread, sink) -> {
                nanos += 10;
                sink.pieceEnded(job);
            });
            hand.results.putOff(3);
            assertThat(hand.borrowedNanos()).isEqualTo(30);
        });
        crowd.add(regions.get(0));
        crowd.run();

        assertThat(threadsUsed).isEqualTo(4);
        assertThat(heard)
                .extracting(entry -> entry.substring(1, 5))
                .containsExactly("1, P", "0, A", "1, A", "2, A", "3, A", "3, P");
    }

    @Test
    void buffersStayWhileTheyAreNeededAndGoAfterABurst() {
        var results = new Results();
        List<byte[]> arrays = new ArrayList<>();
        for (int bytes : List.of(2_000_000, 2_000_000, 10, 10)) {
            results.partial(1, 1, 0, true, new byte[bytes], 0, bytes);
            results.moveTo(parcel -> arrays.add(
                    new PartialEntries.Reader().open(parcel.takeEntries()).bytes()));
            results.trim();
        }

        assertThat(arrays.get(1)).isSameAs(arrays.get(0));
        assertThat(arrays.get(3).length).isLessThan(1000);
    }

    @Test
    void theBuffersOfAllThreadsAreChargedAndKeepToAPartOfTheRoom() {
        var room = new NodeRoom(100 << 20);
        Env small = new ForwardingEnv(env) {
            @Override
            public NodeRoom room() {
                return room;
            }
        };
        shift = new Crew(small, 2, this::hear).newShift(region -> region.id, (region, hand) -> {
            nanos += nanosPerRegion;
            hand.results.partial(region.id, 4, 0, true, new byte[500_000], 0, 500_000);
        });

        assertThat(rounds(3, 20_000_000)).isEqualTo(4);
        assertThat(heard).hasSize(regions.size());
        assertThat(room.usedBytes()).isBetween(500_000L, room.limitBytes() / 32);
    }

    /** The host reports its CPU after each. */
    private int reportedRounds(int count, long eachRegionsNanos) {
        for (int round = 0; round < count; round++) {
            rounds(1, eachRegionsNanos);
            var unused = crew.meanCpu();
        }
        return threadsUsed;
    }

    /** Returns how many threads the last round took. */
    private int rounds(int count, long eachRegionsNanos) {
        nanosPerRegion = eachRegionsNanos;
        for (int round = 0; round < count; round++) {
            heard.clear();
            threadsUsed = 1;
            regions.forEach(shift::add);
            shift.run();
        }
        return threadsUsed;
    }

    private void hear(Results.Parcel results) {
        for (var entry = new PartialEntries.Reader().open(results.takeEntries()); entry.next(); ) {
            int at = entry.changeOffset();
            int hash = Arrays.hashCode(Arrays.copyOfRange(entry.bytes(), at, at + entry.changeLength()));
            heard.add(List.of(entry.part(), entry.kind(), entry.count(), entry.measure(), hash)
                    .toString());
        }
    }
}
