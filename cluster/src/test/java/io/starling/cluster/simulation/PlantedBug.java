package io.starling.cluster.simulation;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Shards;
import io.starling.cluster.sim.Network;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Bugs that the simulation must catch. Each rewrites messages, so the product needs no switch for it. */
enum PlantedBug {
    ACK_BEFORE_SECOND_SYNC(EarlyAck::new),
    RESULT_WITHOUT_CERTIFICATE(() -> PlantedBug::searchTooLittle),
    OLD_PRIMARY_GOES_ON(OldPrimary::new);

    @SuppressWarnings("ImmutableEnumChecker") // It holds a constructor.
    private final Supplier<Network.Tap> taps;

    PlantedBug(Supplier<Network.Tap> taps) {
        this.taps = taps;
    }

    Network.Tap newTap() {
        return taps.get();
    }

    /** Regions search half as far as the gateway believes, so it releases results that nothing certifies. */
    private static Envelope searchTooLittle(Address from, Address to, Envelope message) {
        if (!message.getRegion().hasOrders()) {
            return message;
        }
        Envelope.Builder changed = message.toBuilder();
        changed.getRegionBuilder()
                .getOrdersBuilder()
                .getInstallsBuilderList()
                .forEach(install -> install.setReachMeters(install.getReachMeters() / 2));
        return changed.build();
    }

    /** Each backup is said to have synced whatever its primary has, so one sync commits. */
    private static final class EarlyAck implements Network.Tap {
        private final CopyReport[] primaries = new CopyReport[Shards.COUNT];

        EarlyAck() {
            Arrays.fill(primaries, CopyReport.getDefaultInstance());
        }

        @Override
        public Envelope pass(Address from, Address to, Envelope message) {
            if (!message.getReport().hasLedger()) {
                return message;
            }
            Envelope.Builder changed = message.toBuilder();
            for (CopyReport.Builder copy :
                    changed.getReportBuilder().getLedgerBuilder().getCopiesBuilderList()) {
                CopyReport primary = primaries[copy.getShard()];
                if (copy.getAppended() > 0) {
                    primaries[copy.getShard()] = copy.build();
                } else if (copy.getEpoch() == primary.getEpoch()) {
                    copy.setSynced(Math.max(copy.getSynced(), primary.getSynced()));
                }
            }
            return changed.build();
        }
    }

    /** For a while, a deposed primary and the gateway beside it get the cuts but not the news. */
    private static final class OldPrimary implements Network.Tap {
        private static final int DEAF_CUTS = 50;

        private final Map<Address, View> believed = new HashMap<>();
        private final Map<Address, Envelope> withheld = new HashMap<>();
        private final Map<Address, Integer> cutsLeft = new HashMap<>();

        @Override
        public Envelope pass(Address from, Address to, Envelope message) {
            if (to.slot() != Address.LEDGER && to.slot() != Address.WRITES) {
                return message;
            } else if (message.hasView()) {
                return rewrite(to, message);
            } else if (message.hasCut() && withheld.containsKey(to) && cutsLeft.merge(to, -1, Integer::sum) < 0) {
                believed.put(to, withheld.get(to).getView());
                return withheld.remove(to);
            }
            return message;
        }

        private Envelope rewrite(Address to, Envelope truth) {
            View before = believed.getOrDefault(to, truth.getView());
            View.Builder view = truth.getView().toBuilder();
            for (int shard = 0; shard < view.getShardsCount(); shard++) {
                Shard old = before.getShards(shard);
                if (old.getPrimary().getNode().equals(to.node())
                        && !view.getShards(shard).getPrimary().getNode().equals(to.node())) {
                    view.setShards(shard, old);
                }
            }
            believed.put(to, view.build());
            if (view.build().equals(truth.getView())) {
                withheld.remove(to);
            } else if (withheld.put(to, truth) == null) {
                cutsLeft.put(to, DEAF_CUTS);
            }
            return Envelope.newBuilder().setView(view).build();
        }
    }
}
