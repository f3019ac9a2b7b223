package io.starling.cluster.events;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.copies.ShardMap;
import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Sidework;
import io.starling.cluster.env.Timer;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.wire.View;
import io.starling.model.FenceRules;
import io.starling.model.Limits;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.DoubleConsumer;

/** Drives a gateway's reads of fences, members and events, within the actor of its queries. */
public final class FenceReads {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(20);

    /** Of one space. */
    private static final int MOST_OTHER_READS = 1_000;

    /** A reader that has caught up asks each ledger node at most this often, and many readers less often. */
    private static final long LEAST_POLL_NANOS = MILLISECONDS.toNanos(12);

    private static final long MOST_POLL_NANOS = MILLISECONDS.toNanos(100);

    /** What all readers' queues ask for together is this part of the heap. They may hold twice that. */
    private static final int HEAP_PARTS = 128;

    private static final int MOST_SHARD_QUOTA_BYTES = 32 << 10;

    /** Slow reads of members hold up no read of definitions. */
    private record LineKey(int space, boolean ofMembers) {}

    final Env env;
    final Timeline timeline;
    final ReadBarrier barrier;
    final Sidework sidework;
    final ShardMap shardMap = new ShardMap();
    final DoubleConsumer sentBytes;
    volatile long cluster;

    /** The snapshot of the newest cut. */
    long newest;

    /** Chooses the node that last answered for the catalog. */
    int catalogAttempt;

    private final long heapBytes;
    private final Map<Integer, Errand> errands = new LinkedHashMap<>();
    private final Map<LineKey, LookupLine> lines = new LinkedHashMap<>();
    private final Timer tick;
    private final DoubleConsumer readersGauge;
    private int readers;

    public FenceReads(Env env, Timeline timeline, ReadBarrier barrier, Sidework sidework, long heapBytes) {
        this.env = env;
        this.timeline = timeline;
        this.barrier = barrier;
        this.heapBytes = heapBytes;
        this.sidework = sidework;
        tick = new Timer(env, this::advance);
        sentBytes = env.meters().counter("events_read_bytes_total", "Stored size of the events passed to readers.");
        readersGauge = env.meters().gauge("event_readers", "Open streams of fences' events.");
    }

    /** The open streams of events. */
    public int readers() {
        return readers;
    }

    public void onView(View view) {
        cluster = view.getCluster();
        shardMap.onShards(view.getShardsList());
    }

    public void onCut(Cut cut) {
        newest = cut.getSnapshot();
        if (!errands.isEmpty()) {
            advance();
        }
    }

    public void onAnswer(String node, FenceMessage answer) {
        long token = answer.getEventsResult().getToken()
                | answer.getMembersResult().getToken()
                | answer.getCatalogResult().getToken();
        Errand errand = errands.get((int) (token >>> Integer.SIZE));
        if (errand != null && !errand.over) {
            errand.onAnswer(node, answer, env.nanos());
            advance(errand);
            if (errand instanceof Lookup lookup) {
                lineOf(lookup).onAnswer(lookup, node, env.nanos());
            }
        }
    }

    public void onLoss(Address to) {
        if (to.slot() == Address.LEDGER) {
            errands.values().forEach(errand -> errand.onLoss(to.node()));
        }
    }

    /** Any thread may call it. */
    void start(Errand errand) {
        env.execute(() -> {
            boolean streams = errand instanceof EventReader;
            if (errand instanceof EventReader reader && readersOf(reader.space()) >= FenceRules.READERS) {
                errand.fail(atLimit(FenceRules.READERS));
            } else if (streams && readers >= Limits.SPACE_SHARES * FenceRules.READERS) {
                errand.fail(atLimit(Limits.SPACE_SHARES * FenceRules.READERS));
            } else if (errand instanceof Lookup lookup && lineOf(lookup).size() >= MOST_OTHER_READS) {
                errand.fail(atLimitOfReads(MOST_OTHER_READS));
            } else if (!streams && errands.size() - readers >= Limits.SPACE_SHARES * MOST_OTHER_READS) {
                errand.fail(atLimitOfReads(Limits.SPACE_SHARES * MOST_OTHER_READS));
            } else {
                do {
                    errand.number = env.random().nextInt() | 1;
                } while (errands.putIfAbsent(errand.number, errand) != null);
                readers += streams ? 1 : 0;
                if (errand instanceof Lookup lookup) {
                    lineOf(lookup).add(lookup);
                }
                advance(errand);
                tick.setBy(env.nanos() + TICK_NANOS);
            }
        });
    }

    private LookupLine lineOf(Lookup lookup) {
        return lines.computeIfAbsent(
                new LineKey(lookup.space, lookup instanceof MembersRead), unused -> new LookupLine());
    }

    private static String atLimitOfReads(int reads) {
        return "The node already has " + reads + " reads of fences open. Try again shortly.";
    }

    private long readersOf(int space) {
        return errands.values().stream()
                .filter(each -> each instanceof EventReader reader && reader.space() == space)
                .count();
    }

    private static String atLimit(int streams) {
        return "The node is at its limit of " + streams + " streams of events. Try another.";
    }

    long pollNanos() {
        return Math.max(LEAST_POLL_NANOS, MOST_POLL_NANOS * readers / FenceRules.READERS);
    }

    int shardQuotaBytes() {
        return (int) Math.min(MOST_SHARD_QUOTA_BYTES, 1 + heapBytes / HEAP_PARTS / Shards.COUNT / Math.max(1, readers));
    }

    private void advance() {
        errands.values().forEach(this::advance);
        lines.values().removeIf(line -> !line.review(env.nanos()));
        errands.values().removeIf(errand -> errand.over);
        readers = (int)
                errands.values().stream().filter(EventReader.class::isInstance).count();
        readersGauge.accept(readers);
        if (!errands.isEmpty()) {
            tick.setAt(env.nanos() + TICK_NANOS);
        }
    }

    private void advance(Errand errand) {
        if (!errand.over) {
            errand.advance(env.nanos());
        }
    }
}
