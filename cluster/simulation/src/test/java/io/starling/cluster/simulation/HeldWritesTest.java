package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Watch;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.WriteBuffer;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster stands still for a moment, so that a Java client holds writes back, and then catches up at once. */
class HeldWritesTest {
    /** So the held writes come well after the cluster has caught up with all others. */
    private static final int REPLY_MILLIS = 60;

    private final World world = new World(1);
    private final Cluster cluster = new Cluster(world, 3, 1);

    /** By when each call was made that has no outcome yet: the first snapshot that a pong has said has its writes. */
    private final Map<Long, Long> open = new HashMap<>();

    private final List<Long> overtaken = new ArrayList<>();
    private long seq;

    /** With many cars the writes wait for credit. With few they wait for earlier reports of the same cars. */
    @ParameterizedTest
    @CsvSource({
        "100000, 6000, 70",
        "100000, 6000, 80",
        "100000, 3000, 90",
        "100000, 1500, 170",
        "2000, 200, 130",
        "2000, 200, 170"
    })
    void noPongOvertakesAWriteThatIsHeldBack(int cars, int burst, int stallMillis) {
        world.runFor(millis(15_000));
        cluster.names().forEach(node -> world.network().lengthen(node, Cluster.CLIENTS, millis(REPLY_MILLIS)));
        StarlingClient client = cluster.connect(ClientOptions::servers);
        var session = new WatchSession(cluster.gatewayAt("n0"), world, new History(world, List.of()));
        session.watch(Watch.newBuilder()
                .setName("q")
                .setQuery(Queries.ids("nobody").build())
                .build());
        for (int ms = 0; ms < 2000; ms++) {
            if (ms == 1000) {
                standStill();
            } else if (ms == 1000 + stallMillis) {
                world.network().heal();
            }
            if (ms % 20 == 0) {
                session.ping();
            } else if (ms % 10 == 5) {
                write(
                        client,
                        cars,
                        ms > 1000 && ms < 1000 + stallMillis ? burst : 200,
                        ms > 900 && ms < 1000 + stallMillis);
            }
            world.runFor(millis(1));
            open.replaceAll((dueNanos, claimed) ->
                    session.freshSince(dueNanos) ? Math.min(claimed, session.snapshot()) : claimed);
            if (ms > 1300 + stallMillis) {
                assertThat(session.freshSince(world.nanos() - millis(200)))
                        .as("pongs at %d ms", ms)
                        .isTrue();
            }
        }
        assertThat(overtaken).isEmpty();
        assertThat(open).hasSizeLessThan(5 + REPLY_MILLIS / 10);
        assertThat(session.staleMarks).isZero();
    }

    /** These stalls end before the client or a gateway finds the cluster slow. */
    @ParameterizedTest
    @ValueSource(ints = {30, 40})
    void aWriteBehindItsObjectHoldsPongsBackAfterABriefStall(int stallMillis) {
        world.runFor(millis(15_000));
        StarlingClient client = cluster.connect(ClientOptions::servers);
        world.runFor(millis(1000));
        var doubts = new TreeMap<Long, Long>();
        world.network().tap((from, to, message) -> {
            if (message.hasCut()) {
                doubts.put(message.getCut().getSnapshot(), ClearAges.of(message.getCut()));
            }
            return message;
        });
        List<Long> applied = new ArrayList<>();

        standStill();
        for (int report = 1; report <= 2; report++) {
            var buffer = new WriteBuffer();
            buffer.update("car", report, 13, 52);
            client.write(buffer, results -> applied.add(results.snapshot(0)));
            world.runFor(millis(5));
        }
        world.runFor(millis(stallMillis - 10));
        world.network().heal();
        // So that some snapshots come between the two reports.
        cluster.names().forEach(node -> world.network().lengthen(node, Cluster.CLIENTS, millis(25)));
        for (int call = 0; call < 50; call++) {
            write(client, 100, 1, false); // Other cars keep the cuts coming.
            world.runFor(millis(10));
        }

        // The second report had waited for nearly all of the stall. These snapshots lack it, and rest on later beats.
        assertThat(doubts.subMap(applied.get(0) + 10_000, false, applied.get(1), false)
                        .values())
                .isNotEmpty()
                .allSatisfy(doubtNanos -> assertThat(doubtNanos).isGreaterThan(millis(stallMillis - 10)));
        assertThat(doubts.lastEntry().getValue()).isLessThan(millis(10));
    }

    /** The gateway has answered nothing since the stall began, so only the open write can tell it how long that is. */
    @Test
    void aWriteBehindItsObjectCountsWhileTheFirstIsStillUnanswered() {
        world.runFor(millis(15_000));
        StarlingClient client = cluster.connect(ClientOptions::servers);
        world.runFor(millis(1000));
        var doubtNanos = new LongAccumulator(Math::max, 0);
        long startNanos = world.nanos();
        world.network().tap((from, to, message) -> {
            doubtNanos.accumulate(ClearAges.of(message.getCut()));
            return message.getLedger().hasOutcomes() ? null : message;
        });

        for (int call = 0; call < 30; call++) {
            write(client, 1, 1, false);
            write(client, 1000, 1, false); // Other cars keep the cuts coming.
            world.runFor(millis(10));
            assertThat(doubtNanos.get())
                    .as("after %d calls", call + 1)
                    .isGreaterThan(world.nanos() - startNanos - millis(30));
        }
    }

    private void standStill() {
        cluster.names()
                .forEach(from -> cluster.names().forEach(to -> world.network().hold(from, to)));
    }

    private void write(StarlingClient client, int cars, int count, boolean judged) {
        var buffer = new WriteBuffer();
        for (int i = 0; i < count; i++) {
            buffer.update("car-" + ++seq % cars, seq, 13, 52);
        }
        long dueNanos = world.nanos();
        open.put(dueNanos, Long.MAX_VALUE);
        client.write(buffer, results -> {
            long claimed = open.remove(dueNanos);
            if (judged && IntStream.range(0, count).anyMatch(write -> results.snapshot(write) > claimed)) {
                overtaken.add(dueNanos);
            }
        });
    }
}
