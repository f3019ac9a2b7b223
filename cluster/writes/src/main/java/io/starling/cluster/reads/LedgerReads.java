package io.starling.cluster.reads;

import io.starling.api.v1.ExportPart;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Space;
import io.starling.cluster.copies.ShardMap;
import io.starling.cluster.cuts.Lease;
import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.View;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Drives a gateway's lookups and exports. */
public final class LedgerReads {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Env env;
    private final ShardMap shardMap;
    private final Lease lease;
    private final ReadBarrier barrier;
    private final Lookups lookups;
    private final List<Exporter> exporters = new ArrayList<>();

    private Cut newest = Cut.getDefaultInstance();
    private long cluster;
    private boolean ticking;

    public LedgerReads(Env env, ShardMap shardMap, Lease lease) {
        this.env = env;
        this.shardMap = shardMap;
        this.lease = lease;
        barrier = new ReadBarrier(env);
        lookups = new Lookups(env, shardMap, barrier);
    }

    /** Any thread may call it. */
    public void get(int space, String id, Reply<GetReply> reply) {
        env.execute(() -> {
            lease.refusal(env.nanos())
                    .ifPresentOrElse(reply::unavailable, () -> lookups.add(SpacePrefix.id(space, id), reply));
            keepTicking();
        });
    }

    /** Any thread may call this and the next, and use the result. */
    public WritePort.Export export(int space, long made) {
        return export(new ExportParts(space, made));
    }

    public WritePort.Export export(int space) {
        return export(space, 0);
    }

    /** Takes what gives every space by its number, as they are when it is called. */
    public WritePort.Export exportAll(Consumer<Reply<Map<Integer, Space>>> names) {
        return export(new ExportParts(names));
    }

    private WritePort.Export export(ExportParts parts) {
        return new WritePort.Export() {
            private @Nullable Exporter exporter;

            @Override
            public void next(Reply<ExportPart> reply) {
                env.execute(() -> started().next(reply));
            }

            @Override
            public void close() {
                env.execute(() -> started().fail("The export was closed."));
            }

            private Exporter started() {
                if (exporter == null) {
                    exporter = new Exporter(env, shardMap, barrier, parts, () -> cluster);
                    exporters.add(exporter);
                    keepTicking();
                }
                return exporter;
            }
        };
    }

    public void onView(View view) {
        cluster = view.getCluster();
    }

    public void onCut(Cut cut) {
        newest = cut;
        barrier.onCut(cut);
        lookups.advance();
    }

    public void onMessage(Address from, LedgerMessage message) {
        if (message.hasLookupResult()) {
            lookups.onResult(message.getLookupResult());
        } else if (message.hasExportResult()) {
            exporters.forEach(each -> each.onResult(from.node(), message.getExportResult()));
        }
    }

    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            env.schedule(TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        lease.refusal(env.nanos()).ifPresent(reason -> {
            lookups.fail(Long.MAX_VALUE, reason);
            exporters.forEach(exporter -> exporter.fail(reason));
        });
        lookups.expire(env.nanos());
        lookups.advance();
        exporters.removeIf(Exporter::isOver);
        exporters.forEach(exporter -> exporter.advance(newest));
        if (!lookups.isIdle() || !exporters.isEmpty()) {
            keepTicking();
        }
    }
}
