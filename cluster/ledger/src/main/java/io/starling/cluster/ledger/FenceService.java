package io.starling.cluster.ledger;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Sidework;
import io.starling.cluster.ledger.events.EventCopy;
import io.starling.cluster.ledger.events.EventRepair;
import io.starling.cluster.ledger.events.EventServer;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.EventsAsk;
import io.starling.cluster.wire.EventsFrom;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.wire.FenceRepair;
import io.starling.cluster.wire.FenceReport;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.Step;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a running ledger does for fences besides taking steps: it answers their readers, and drives their repair. */
final class FenceService {
    private static final int MOST_WAITING_ASKS = 10_000;
    private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    final FenceStore store;
    final CatalogRepair catalogRepair;
    final EventRepair repair;
    final MemberReads members;
    final SpaceService spaces;

    private final Env env;
    private final ShardCopies copies;
    private final StepBacklog backlog;
    private final EventServer server;
    private final CatalogPages pages;
    private final EventAsks eventAsks;
    private final long startNanos;
    private final List<Waiting> waiting = new ArrayList<>();

    private record Waiting(Address from, FenceMessage ask, long nanos) {}

    FenceService(Env env, Env.Lane lane, FenceStore store, ShardCopies copies, StepBacklog backlog) {
        this.env = env;
        this.store = store;
        this.copies = copies;
        this.backlog = backlog;
        store.useLane(lane);
        catalogRepair = new CatalogRepair(env, lane, store);
        var sidework = new Sidework(env);
        members = new MemberReads(env, copies, sidework);
        pages = new CatalogPages(env, store, copies, sidework);
        spaces = new SpaceService(env, store, copies);
        server = new EventServer(store.events, this::eventCopy);
        repair = new EventRepair(
                store.events,
                this::eventCopy,
                env::nanos,
                (peer, ask) -> Mail.toLedger(
                        env,
                        peer,
                        LedgerMessage.newBuilder()
                                .setFenceRepair(FenceRepair.newBuilder().setRecordsAsk(ask))));
        eventAsks = new EventAsks(env, server, repair::expiredThrough, sidework);
        startNanos = env.nanos();
    }

    void onAsk(Address from, FenceMessage ask) {
        if (ask.hasMembersAsk()) {
            members.onAsk(from, ask.getMembersAsk());
        } else if (!answer(from, ask, waiting.size() >= MOST_WAITING_ASKS)) {
            waiting.add(new Waiting(from, ask, env.nanos()));
        }
    }

    void onRepair(Address from, FenceRepair message) {
        switch (message.getOfCase()) {
            case EDITIONS_ASK -> catalogRepair.onAsk(from, message.getEditionsAsk());
            case EDITIONS_CHUNK -> catalogRepair.onChunk(message.getEditionsChunk());
            case RECORDS_ASK ->
                server.read(
                        message.getRecordsAsk(),
                        chunk -> Mail.sendRepair(
                                env,
                                from,
                                LedgerMessage.newBuilder()
                                        .setFenceRepair(FenceRepair.newBuilder().setRecordsChunk(chunk))));
            case RECORDS_CHUNK -> repair.onChunk(from.node(), message.getRecordsChunk());
            case OF_NOT_SET -> {}
        }
    }

    /** The copy is new to this process, or has a new table. */
    void onOpened(ShardCopy copy) {
        copy.table.fences.use(store.catalog);
        store.prune();
        repair.onOpened(copy.shard, storedTwice());
        noteLack(copy);
    }

    void onOffer(String node, int shard) {
        repair.onOffer(node, shard);
    }

    /** Whether another node may have events of the shard that are not on this one's disk. */
    boolean lacksEvents(int shard) {
        return repair.lackOf(shard) != EventRepair.Lack.NOTHING;
    }

    /** Answers the asks whose copies have caught up. */
    void flush() {
        waiting.removeIf(each -> answer(each.from, each.ask, env.nanos() - each.nanos > WAIT_NANOS));
        members.flush();
    }

    void tick() {
        copies.forEach(store::afterSteps);
        flush();
        members.tick();
        catalogRepair.tick();
        store.prune();
        store.trimEvents(
                backlog.head().getSnapshot(),
                TimeUnit.NANOSECONDS.toMicros(env.nanos() - startNanos),
                env.level().current());
        reviewEvents();
    }

    /** Due whenever the copies have other peers. */
    void reviewEvents() {
        repair.tick(storedTwice());
        copies.forEach(this::noteLack);
    }

    /** Takes a report that has its copies. They share the catalog's memory. */
    void describe(LedgerReport.Builder report) {
        for (CopyReport.Builder copy : report.getCopiesBuilderList()) {
            copy.setLacksEvents(lacksEvents(copy.getShard()));
            copy.getSizeBuilder().setHeld(copy.getSize().getHeld() + store.catalog.editions.weight() / copies.count());
        }
        report.setOnlyDefault(store.catalog.spaces.all().isEmpty());
        if (store.catalog.step() > 0 && copies.count() > 0) {
            FenceReport.Builder fences = store.events
                    .describe(report.getFencesBuilder())
                    .setFences(store.catalog.fenceCount())
                    .setLostThrough(report.getCopiesList().stream()
                            // A recovery's gap is no problem for a cluster that uses no fences.
                            .filter(copy -> copy.hasBehind() && store.catalog.editions.count() > 0)
                            .mapToLong(copy -> repair.lostThrough(copy.getShard()))
                            .reduce(0, Math::max))
                    .addAllForwarders(store.catalog.forwarders())
                    .putAllSpaces(store.catalog.spaces.names(store.catalog.forwarders().stream()
                            .map(each -> SpacePrefix.spaceOf(each.getName()))
                            .filter(space -> space != SpacePrefix.DEFAULT)
                            .collect(Collectors.toSet())));
            copies.forEach(copy -> fences.setVisits(fences.getVisits() + copy.table.fences.visitCount()));
        }
    }

    private void noteLack(ShardCopy copy) {
        copy.lacksEvents = repair.lackOf(copy.shard) == EventRepair.Lack.RECENT_EVENTS;
    }

    private long storedTwice() {
        Step next = backlog.step(backlog.stored() + 1);
        return next != null ? next.getSnapshot() - 1 : backlog.base().getSnapshot();
    }

    /** Returns whether it is done with the ask. */
    private boolean answer(Address to, FenceMessage ask, boolean overdue) {
        if (ask.hasEventsAsk()) {
            boolean due = overdue || haveReached(ask.getEventsAsk());
            if (due) {
                eventAsks.onAsk(to, ask.getEventsAsk());
            }
            return due;
        }
        if (pages.snapshot() >= ask.getCatalogAsk().getFloor()) {
            pages.onAsk(to, ask.getCatalogAsk());
            return true;
        }
        return overdue;
    }

    private boolean haveReached(EventsAsk ask) {
        for (EventsFrom from : ask.getShardsList()) {
            ShardCopy copy = copies.get(from.getShard());
            if (copy != null && !copy.stranded && copy.snapshot < ask.getWaitFor()) {
                return false;
            }
        }
        return true;
    }

    private @Nullable EventCopy eventCopy(int shard) {
        ShardCopy copy = copies.get(shard);
        if (copy != null && !copy.newEvents.isEmpty()) {
            return new EventCopy(
                    copy.newEvents.get(0).getThrough() - 1,
                    copy.newEvents.get(0).getAfter(),
                    copy.peers);
        }
        return copy == null
                ? null
                : new EventCopy(copy.snapshot, copy.table.fences.lastEvent(), copy.peers, copy.table.lostTimes());
    }
}
