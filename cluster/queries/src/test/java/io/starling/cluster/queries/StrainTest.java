package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.queries.Callers.square;
import static io.starling.cluster.queries.Callers.watchMany;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.parts.PartialEntries.Kind;
import io.starling.cluster.wire.EntryBatch;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.PartialFrame;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Input at its limits on heaps so small that a few hundred objects bring results in pieces, full queues, parts that are
 * put off or refused, and ended sessions. {@code -Dseed=N} and {@code -Dseeds=N} run other seeds.
 */
final class StrainTest {
    private static final int HEAVY_NAMES = 12;

    private final Callers callers = new Callers();
    private final Set<Kind> seen = EnumSet.noneOf(Kind.class);
    private int framesToRefuse;

    static LongStream seeds() {
        long first = Long.getLong("seed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 6));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void answersStayExactAndABystanderIsServedAfterwards(long seed) {
        Rig rig = new Rig(seed, OBJECTS, 16 << 20, 2 << 20);
        if (seed % 3 != 0) {
            rig.withTwins();
        }
        rig.world.network().tap(this::pass);
        CheckingSubscriber bystander = watchMany(rig, seed % 2 == 0);
        CheckingSubscriber heavy = new CheckingSubscriber(rig, seed % 2 != 0);
        for (int round = 0; round < 12; round++) {
            heavy = heavy.ending.isEmpty() ? heavy : new CheckingSubscriber(rig, rig.random.nextBoolean());
            rig.town.lengthenTags(40);
            for (int i = 0; i < HEAVY_NAMES / 2; i++) {
                heavy.watch("q" + rig.random.nextInt(HEAVY_NAMES), heavyQuery(rig), true, 0);
            }
            callers.ask(rig, heavyQuery(rig));
            strain(rig, heavy, bystander);
        }
        heavy.stream.close();

        assertThat(rig.world.runUntil(
                        () -> rig.settled() && bystander.allFresh() && callers.outcomes.size() == callers.asked,
                        millis(15_000)))
                .as("fresh again, with last progress %s", bystander.progress)
                .isTrue();
        assertThat(bystander.ending).isEmpty();
        assertThat(seen).contains(Kind.AWAITING_PULL, Kind.PUT_OFF);

        bystander.stream.close();
        rig.world.runFor(millis(600));
        assertThat(rig.parts()).containsOnly(0);
    }

    private void strain(Rig rig, CheckingSubscriber heavy, CheckingSubscriber bystander) {
        String host = rig.anyHost();
        NodeRoom room = rig.world.node(host).room();
        switch (rig.random.nextInt(7)) {
            case 0 -> framesToRefuse = 1 + rig.random.nextInt(3);
            case 1 -> rig.world.node(host).pause();
            case 2 -> rig.world.network().hold(host, Rig.GATEWAY);
            case 3 -> heavy.backlogBytes = 1 << 30;
            case 4 -> room.onMeasured(2 * room.limitBytes());
            case 5 -> rig.strain(host, rig.random.nextInt(3, 8));
            default -> rig.changeMap();
        }
        callers.churn(rig, bystander, rig.random.nextInt(5, 30));

        // The gateway then takes many frames in one turn.
        rig.world.node(Rig.GATEWAY).pause();
        framesToRefuse += rig.random.nextInt(2);
        rig.world.node(host).resume();
        rig.world.network().heal();
        rig.world.runFor(rig.random.nextLong(millis(60)));
        rig.world.node(Rig.GATEWAY).resume();
        room.onMeasured(0);
        heavy.backlogBytes = 0;
        callers.churn(rig, bystander, rig.random.nextInt(5, 15));
    }

    private static Query heavyQuery(Rig rig) {
        return switch (rig.random.nextInt(4)) {
            case 0 -> nearest(rig.town.place(), 1000);
            case 1 -> nearest(rig.town.place(), 1000, 300);
            default -> square(rig.town.place() / 4, rig.town.place() / 4, rig.random.nextInt(15, Town.STEPS));
        };
    }

    private Envelope pass(Address from, Address to, Envelope message) {
        PartialFrame frame = message.getRegion().getFrame();
        assertThat(frame.getPartsDiffer()).as("%s and %s disagree", from, to).isFalse();
        for (EntryBatch batch : frame.getBatchesList()) {
            for (var entry = new PartialEntries.Reader().open(batch.getEntries()); entry.next(); ) {
                seen.add(entry.kind());
            }
        }
        if (!message.getRegion().hasFrame() || framesToRefuse == 0) {
            return message;
        }
        framesToRefuse--;
        Envelope.Builder refusal = message.toBuilder();
        refusal.getRegionBuilder().setRefusal("the test says so");
        return refusal.build();
    }
}
