package io.starling.cluster.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.feed.FeedReader;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.sim.World;
import io.starling.index.results.PartialSink;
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
    private Crew.Shift shift;
    private int cores = 4;
    private long nanos;
    private float busy;
    private long nanosPerRegion;
    private int threadsUsed;

    CrewTest() {
        var node = new World(1).node("host");
        node.boot().spawn(Address.FIRST_HOST, own -> (from, message) -> {});
        env = new ForwardingEnv(node.env(Address.FIRST_HOST)) {
            @Override
            public long nanos() {
                return nanos;
            }

            @Override
            public float busy() {
                return busy;
            }

            @Override
            public int cores() {
                return cores;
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

    private Crew.Shift newShift() {
        return new Crew(env, 2).newShift(new Listener(), (region, sink) -> {
            nanos += nanosPerRegion;
            sink.partial(region.id, 3, 1.5, false, new byte[] {9, 8, 7, 6}, 1, 2);
            sink.pieceEnded(region.id);
            sink.partial(region.id, 4, 0, true, new byte[100_000], 0, 100_000);
        });
    }

    @Test
    void helpersAreWokenOnlyWhileThereIsMuchWork() {
        assertThat(rounds(5, 200_000)).isEqualTo(1);
        assertThat(rounds(2, 600_000)).isEqualTo(2);
        assertThat(rounds(2, 900_000)).isEqualTo(3);
        assertThat(rounds(2, 20_000_000)).isEqualTo(4);
        assertThat(rounds(10, 200_000)).isEqualTo(1);
    }

    @Test
    void aBusyHostTakesAHelperForLessWork() {
        busy = 0.8f;
        assertThat(rounds(5, 200_000)).isEqualTo(1);
        assertThat(rounds(2, 600_000)).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "3, 3", "16, 4"})
    void aCrewOfTwoGrowsToTwiceThatWithinItsCores(int nodeCores, int threads) {
        cores = nodeCores;
        shift = newShift();
        assertThat(rounds(2, 20_000_000)).isEqualTo(threads);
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

    private final class Listener implements PartialSink {
        @Override
        public void partial(long tag, int count, double meters, boolean complete, byte[] change, int at, int length) {
            int hash = Arrays.hashCode(Arrays.copyOfRange(change, at, at + length));
            heard.add(List.of(tag, count, meters, complete, hash).toString());
        }

        @Override
        public void pieceEnded(long tag) {
            heard.add(tag + " ended");
        }
    }
}
