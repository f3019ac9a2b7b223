package io.starling.cluster.simulation;

import io.starling.cluster.env.Address;
import io.starling.cluster.queries.Installs;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.sim.Network;
import io.starling.cluster.wire.ClearTimes;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Holdings;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Bugs that the simulation must catch. Each rewrites messages, so the product needs no switch for it. */
enum PlantedBug {
    ACK_BEFORE_SECOND_SYNC(EarlyAck::new),
    RESULT_WITHOUT_CERTIFICATE(() -> PlantedBug::searchTooLittle),
    SETTLED_AT_ONCE(() -> PlantedBug::settleAtOnce),
    IMAGE_WITHOUT_EVENTS(() -> PlantedBug::repairNoEvents),
    LATE_WRITES_ELSEWHERE(() -> PlantedBug::misplaceLateWrites),
    OLD_WRITES_AFTER_A_SEAL(() -> PlantedBug::forgetTheFloor),
    QUERY_ACTOR_MISSES_FAILED_WRITES(() -> PlantedBug::tellOnlyTheFirstActor);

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
        return Installs.rewritten(message, install -> install.reachMeters /= 2);
    }

    /** Each cut is said to hold all the writes that had reached any gateway before it was made. */
    private static Envelope settleAtOnce(Address from, Address to, Envelope message) {
        if (!message.getCuts().hasNotice()) {
            return message;
        }
        Envelope.Builder changed = message.toBuilder();
        changed.getCutsBuilder()
                .getNoticeBuilder()
                .setSettled(message.getCuts().getNotice().getSnapshot());
        return changed.build();
    }

    /** Only the first of a gateway's actors for queries hears that writes are late or have failed. */
    private static Envelope tellOnlyTheFirstActor(Address from, Address to, Envelope message) {
        if (!message.hasCut() || Address.numberOfQueries(to.slot()) < 1) {
            return message;
        }
        Envelope.Builder changed = message.toBuilder();
        ClearTimes.Builder clear = changed.getCutBuilder().getClearBuilder();
        clear.setNanos(clear.getMadeNanos()).clearNanosOfSpaces().clearOverdue();
        return changed.build();
    }

    /** The gateways are told of the late writes, but at a place where hardly any query looks. */
    private static Envelope misplaceLateWrites(Address from, Address to, Envelope message) {
        if (!message.hasLate()) {
            return message;
        }
        Envelope.Builder changed = message.toBuilder();
        changed.getLateBuilder().getBegunBuilderList().forEach(spot -> spot.setLatE7(-700_000_000));
        return changed.build();
    }

    /** A gateway whose log was sealed puts the writes that waited meanwhile into its next one. */
    private static Envelope forgetTheFloor(Address from, Address to, Envelope message) {
        if (!message.getCuts().getNotice().hasWriter()) {
            return message;
        }
        Envelope.Builder changed = message.toBuilder();
        changed.getCutsBuilder().getNoticeBuilder().getWriterBuilder().clearFloor();
        return changed.build();
    }

    /** A copy that came from an image takes it that there were no events before. */
    private static Envelope repairNoEvents(Address from, Address to, Envelope message) {
        if (!message.getLedger().getFenceRepair().hasRecordsChunk()) {
            return message;
        }
        Envelope.Builder changed = message.toBuilder();
        changed.getLedgerBuilder()
                .getFenceRepairBuilder()
                .getRecordsChunkBuilder()
                .getRecordsBuilderList()
                .forEach(record -> record.clearRuns());
        return changed.build();
    }

    /** Each ledger node is said to hold whatever batch any of them does, so one sync commits. */
    private static final class EarlyAck implements Network.Tap {
        private final Map<Long, Long> lastByWriter = new TreeMap<>();

        @Override
        public Envelope pass(Address from, Address to, Envelope message) {
            if (!message.getCuts().hasHoldings()) {
                return message;
            }
            Envelope.Builder changed = message.toBuilder();
            Holdings.Builder holdings = changed.getCutsBuilder().getHoldingsBuilder();
            holdings.getBatchesList()
                    .forEach(held -> lastByWriter.merge(held.getWriter(), held.getNumber(), Math::max));
            holdings.clearBatches();
            lastByWriter.forEach((writer, last) -> {
                for (long number = Math.max(1, last - 64); number <= last; number++) {
                    holdings.addBatchesBuilder()
                            .setWriter(writer)
                            .setNumber(number)
                            .setShards(Masks.ALL);
                }
            });
            return changed.build();
        }
    }
}
