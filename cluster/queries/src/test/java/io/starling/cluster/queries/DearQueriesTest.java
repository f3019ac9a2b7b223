package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.DearQuery;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.parts.PartialEntries.Kind;
import io.starling.cluster.wire.EntryBatch;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DearQueriesTest {
    private final Rig rig = new Rig(21, 60);
    private final CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);

    @Test
    void aHostThatIsShortOfTimeKeepsQueriesThatCostLessThanStartingThemAgain() {
        rig.changesPerCut = 1;
        for (int i = 0; i < 40; i++) {
            subscriber.watch("q" + i, nearest(i * Town.STEP_E7 / 4, 1, 300), false, 0);
        }
        rig.world.runFor(millis(2000));
        Set<Kind> seen = EnumSet.noneOf(Kind.class);
        rig.world.network().tap((from, to, message) -> {
            for (EntryBatch batch : message.getRegion().getFrame().getBatchesList()) {
                for (var entry = new PartialEntries.Reader().open(batch.getEntries()); entry.next(); ) {
                    seen.add(entry.kind());
                }
            }
            return message;
        });

        rig.strain("h0", 8);
        rig.world.runFor(millis(1000));

        assertThat(seen).contains(Kind.WHOLE).doesNotContain(Kind.EVICTED);
        assertThat(rig.status.getDearestList()).isEmpty();
    }

    @Test
    void queriesThatAreDearOnlyTogetherAreNamedAsOne() {
        subscriber.watch("other", nearest(0, 3), false, 0);
        for (int i = 0; i < 40; i++) {
            subscriber.watch("rider" + i, nearest(i * Town.STEP_E7, 12), false, 0);
        }
        rig.world.runFor(millis(1500));

        assertThat(rig.status.getDearestList()).hasSize(1);
        DearQuery named = rig.status.getDearest(0);
        assertThat(named.getName()).startsWith("rider");
        assertThat(named.getOthersLikeIt()).isBetween(28, 52);
    }
}
