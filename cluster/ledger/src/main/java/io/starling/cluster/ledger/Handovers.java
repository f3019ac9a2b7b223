package io.starling.cluster.ledger;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.HandoverAsk;
import io.starling.cluster.wire.HandoverReceipt;
import io.starling.cluster.wire.LedgerMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * Decides when a former copy and its events may be deleted: once keepers of the shard have said that they have all of it on
 * disk. A view proves nothing of the kind, since the nodes that it lists may have been lost since.
 */
final class Handovers {
    private static final int TICKS_PER_ASK = 3;
    /** Receipts count together only within one round, so none is old. */
    private static final int TICKS_PER_ROUND = 100;

    private final Env env;
    private final ShardCopies copies;
    private final FenceService fences;
    private final IntConsumer delete;
    private final Map<Integer, Handover> byShard = new TreeMap<>();
    private long token;
    private int ticks;

    private static final class Handover {
        final long step;
        final boolean wrong;
        final Set<String> receipts = new HashSet<>();
        List<String> keepers = List.of();

        Handover(long step, boolean wrong) {
            this.step = step;
            this.wrong = wrong;
        }

        /** A wrong copy is no second to a right one, which may need its successor to commit. */
        boolean isDone() {
            return keepers.stream().filter(receipts::contains).count() >= (wrong ? 1 : 2);
        }
    }

    Handovers(Env env, ShardCopies copies, FenceService fences, IntConsumer delete) {
        this.env = env;
        this.copies = copies;
        this.fences = fences;
        this.delete = delete;
        token = env.incarnation();
    }

    /** Takes the step that the keepers must have stored, and whether the copy has been found to differ from theirs. */
    void begin(int shard, long step, boolean wrong) {
        byShard.put(shard, new Handover(step, wrong));
        beginRound();
    }

    void onKeepers(int shard, List<String> keepers) {
        Handover handover = byShard.get(shard);
        if (handover != null) {
            handover.keepers = keepers;
        }
    }

    /** Returns whether the shard has a former copy that may serve again. */
    boolean cancel(int shard) {
        Handover handover = byShard.get(shard);
        return handover != null && !handover.wrong && byShard.remove(shard, handover);
    }

    void tick() {
        if (byShard.isEmpty()) {
            return;
        } else if (ticks == TICKS_PER_ROUND) {
            beginRound();
        }
        if (ticks++ % TICKS_PER_ASK == 0) {
            Map<String, Long> shardsByKeeper = new TreeMap<>();
            byShard.forEach((shard, handover) ->
                    handover.keepers.forEach(keeper -> shardsByKeeper.merge(keeper, Masks.of(shard), Masks::or)));
            shardsByKeeper.forEach((keeper, shards) -> Mail.toLedger(
                    env,
                    keeper,
                    LedgerMessage.newBuilder()
                            .setHandoverAsk(
                                    HandoverAsk.newBuilder().setToken(token).setShards(shards))));
        }
    }

    void onAsk(Address from, HandoverAsk ask) {
        var receipt = HandoverReceipt.newBuilder().setToken(ask.getToken());
        Masks.forEach(ask.getShards(), shard -> {
            ShardCopy copy = copies.get(shard);
            fences.onOffer(from.node(), shard);
            if (copy != null && copy.stored != ShardCopy.NONE && !fences.lacksEvents(shard)) {
                receipt.putStored(shard, copy.stored);
            }
        });
        Mail.send(env, from, LedgerMessage.newBuilder().setHandoverReceipt(receipt));
    }

    void onReceipt(Address from, HandoverReceipt receipt) {
        if (receipt.getToken() != token) {
            return;
        }
        new TreeMap<>(byShard).forEach((shard, handover) -> {
            if (receipt.getStoredOrDefault(shard, ShardCopy.NONE) >= handover.step) {
                handover.receipts.add(from.node());
            } else {
                handover.receipts.remove(from.node());
            }
            if (handover.isDone()) {
                end(shard);
            }
        });
    }

    private void end(int shard) {
        byShard.remove(shard);
        delete.accept(shard);
    }

    private void beginRound() {
        token++;
        ticks = 0;
        byShard.values().forEach(handover -> handover.receipts.clear());
    }
}
