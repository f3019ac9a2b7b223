package io.starling.cluster.ledger;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.ImagePart;
import io.starling.cluster.wire.LedgerRemains;
import io.starling.cluster.wire.RescueAsk;
import io.starling.cluster.wire.RescueAsk.Stage;
import io.starling.cluster.wire.RescueMessage;
import java.util.List;
import java.util.Map;

/** A running ledger's part in {@code recover}: it says what it has, takes its copies as far as they can go, and saves them. */
final class Salvage {
    private final Env env;
    private final Env.Lane lane;
    private final ShardCopies copies;
    private final StepBacklog backlog;
    private final Checkpoints checkpoints;
    private final FenceService fences;
    private final EventCheck eventCheck;
    private boolean held;
    private boolean frozen;
    private boolean savedFetchedEvents;
    private long savedCatalogStep;

    Salvage(
            Env env,
            Env.Lane lane,
            ShardCopies copies,
            StepBacklog backlog,
            Checkpoints checkpoints,
            FenceService fences) {
        this.env = env;
        this.lane = lane;
        this.copies = copies;
        this.backlog = backlog;
        this.checkpoints = checkpoints;
        this.fences = fences;
        eventCheck = new EventCheck(env, lane, fences.store.events);
    }

    /** The ledger must then give up no copy and no part of its log, since no peer may have another. */
    boolean isHeld() {
        return held;
    }

    /** No copy may take a step any more. */
    boolean isFrozen() {
        return frozen;
    }

    void onAsk(RescueMessage message) {
        RescueAsk ask = message.getAsk();
        var remains = LedgerRemains.newBuilder();
        if (ask.getCheckEvents()) {
            eventCheck.startIfDue();
        }
        if (ask.getStage() == Stage.LOOK) {
            remains.setUncheckedFiles(eventCheck.filesLeft());
        } else {
            held = true;
            checkpoints.hold();
        }
        switch (ask.getStage()) {
            case LOOK, HOLD, UNRECOGNIZED ->
                remains.addAllSteps(backlog.stepsBetween(0, backlog.head().getNumber()));
            case GATHER -> gather(ask);
            case FREEZE -> remains.setSaved(freeze(ask.getCatalogSource()));
        }
        for (ShardCopy copy : copies) {
            if (exists(copy)) {
                remains.addCopiesBuilder()
                        .setShard(copy.shard)
                        .setStep(copy.step)
                        .setSnapshot(copy.snapshot)
                        .setIds(copy.table.ids());
                remains.setMetCatalogStep(Math.max(remains.getMetCatalogStep(), copy.table.fences.catalogStep()));
                if (copy.table.fences.hasUnnamedVisits()) {
                    remains.setUnnamedVisits(remains.getUnnamedVisits() | Masks.of(copy.shard));
                }
                remains.putEvents(copy.shard, fences.repair.remains(copy.shard, copy.table.fences.lastEvent()));
            }
        }
        remains.setCatalogStep(fences.store.catalog.step())
                .setCatalogFloor(fences.store.catalog.editions.floor())
                .setLastSpace(fences.store.catalog.spaces.lastNumber());
        var answer =
                RescueMessage.newBuilder().setQuestion(message.getQuestion()).setLedger(remains);
        env.send(
                new Address(ask.getAsker(), Address.AGENT),
                Envelope.newBuilder().setRescue(answer).build());
    }

    /** A new copy is an empty table at step 0 until it has its image. */
    private static boolean exists(ShardCopy copy) {
        return copy.step > 0;
    }

    private void gather(RescueAsk ask) {
        ask.getStepsList().forEach(backlog::add);
        for (ShardCopy copy : copies) {
            copy.peers = ask.getShardsByNodeMap().entrySet().stream()
                    .filter(node -> Masks.has(node.getValue(), copy.shard)
                            && !node.getKey().equals(env.self().node()))
                    .map(Map.Entry::getKey)
                    .sorted()
                    .toList();
        }
    }

    /** Returns whether all is on disk. The copies come first, since the log cannot be replayed under another's catalog. */
    private boolean freeze(String catalogSource) {
        if (!frozen) {
            frozen = true;
            fences.repair.stop();
            lane.submit(() -> {}, () -> savedFetchedEvents = true);
        }
        if (!saveNext() || !savedFetchedEvents) {
            return false;
        }
        fences.catalogRepair.tick();
        if (!catalogSource.isEmpty()) {
            fences.catalogRepair.catchUpWith(catalogSource);
        }
        long step = fences.store.catalog.step();
        if (step > savedCatalogStep) {
            fences.store.saveCatalog(lane);
            lane.submit(() -> {}, () -> savedCatalogStep = step);
        }
        return step == savedCatalogStep;
    }

    /** Saves one copy after another. Returns whether none is left. */
    private boolean saveNext() {
        if (checkpoints.isSaving()) {
            return false;
        }
        for (ShardCopy copy : copies) {
            if (exists(copy) && copy.saved < copy.step) {
                long step = copy.step;
                List<ImagePart> parts = TableImage.partsOf(copy.table);
                checkpoints.save(copy.shard, step, copy.snapshot, () -> parts, () -> {
                    copy.saved = Math.max(copy.saved, step);
                    saveNext();
                });
                return false;
            }
        }
        return true;
    }
}
