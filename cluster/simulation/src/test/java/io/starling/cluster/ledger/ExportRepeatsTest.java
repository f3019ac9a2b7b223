package io.starling.cluster.ledger;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.ExportSlice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An export asks again for a slice that is lost, and never for one that is only late. */
class ExportRepeatsTest {
    private final LedgerCluster cluster = new LedgerCluster(5);

    @Test
    void aNarrowLinkCarriesEachSliceOnce() {
        cluster.run(1000);
        cluster.loaded = false;
        var link = new NarrowLink(cluster.world);
        cluster.world.network().tap(link);

        cluster.checkExport();

        assertThat(link.slices).isNotEmpty().doesNotHaveDuplicates();
    }

    @Test
    void aLostSliceIsAskedForAgain() {
        cluster.run(1000);
        cluster.loaded = false;
        Set<String> lost = new HashSet<>();
        cluster.world
                .network()
                .tap((from, to, message) -> hasSlice(message) && lost.add(name(message)) ? null : message);

        cluster.checkExport();

        assertThat(lost).isNotEmpty();
    }

    private static boolean hasSlice(Envelope message) {
        return message.getLedger().getExportResult().hasSlice();
    }

    private static String name(Envelope message) {
        ExportSlice slice = message.getLedger().getExportResult().getSlice();
        return slice.getShard() + "/" + slice.getSlot() + "/" + slice.getStage();
    }

    /** Keeps an export's results in order. Each slice takes as long as a full one does at 30 Mbit/s. */
    private static final class NarrowLink implements Network.Tap {
        final List<String> slices = new ArrayList<>();
        private final World world;
        private long freeNanos;
        private boolean releasing;

        NarrowLink(World world) {
            this.world = world;
        }

        @Override
        public @Nullable Envelope pass(Address from, Address to, Envelope message) {
            if (releasing || !message.getLedger().hasExportResult()) {
                return message;
            }
            freeNanos = Math.max(freeNanos, world.nanos()) + 1;
            if (hasSlice(message)) {
                slices.add(name(message));
                freeNanos += millis(280);
            }
            var env = world.node(from.node()).env(from.slot());
            world.after(
                    freeNanos - world.nanos(),
                    () -> env.execute(() -> {
                        releasing = true;
                        env.send(to, message);
                        releasing = false;
                    }));
            return null;
        }
    }
}
