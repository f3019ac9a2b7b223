package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.GetReply;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Lease;
import io.starling.cluster.env.Shards;
import io.starling.cluster.ledger.Mail;
import io.starling.cluster.ledger.Pacer;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Intake;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.BatchResult;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.View;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriteBatches;
import io.starling.cluster.wire.WriteResults;
import io.starling.cluster.wire.WritesReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** The actor that takes a gateway's writes, lookups and exports to the ledger. */
public final class WriteRouter implements Actor, WritePort {
    private static final long BUSY_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int UNAVAILABLE_RETRY_MS = 250;

    private final Env env;
    private final Lease lease = new Lease();
    private final ClusterNews news = new ClusterNews();
    private final Door door;
    private final Pacer pacer;
    private final ShardStream[] streams = new ShardStream[Shards.COUNT];
    private final Map<Peer, Bundle> bundles = new LinkedHashMap<>();
    private final Packer.Pool packers = new Packer.Pool();
    private final Lookups lookups;
    private final List<Exporter> exporters = new ArrayList<>();
    private final Accounts accounts;
    private WritesReport reported = WritesReport.getDefaultInstance();
    private volatile @Nullable Intake intake;
    private long admission;
    private int gateways;
    private boolean sendDue;
    private boolean ticking;

    private static final class Bundle {
        final WriteBatches.Builder message = WriteBatches.newBuilder();
        int bytes;
    }

    public WriteRouter(Env env) {
        this.env = env;
        door = new Door(env.nanos());
        Arrays.setAll(streams, shard -> new ShardStream(shard, env.nanos()));
        lookups = new Lookups(env, news);
        accounts = new Accounts();
        pacer = new Pacer(env, Pacer.Stage.SEND);
    }

    @Override
    public long nanos() {
        return env.nanos();
    }

    @Override
    public void attach(Intake next) {
        intake = next;
    }

    @Override
    public void write(Writes request, Arrival arrival, Consumer<ByteString> reply) {
        int count = request.count();
        if (count == 0) {
            reply.accept(new EncodedReply(request).finish());
            return;
        }
        long nowNanos = env.nanos();
        Optional<String> outage = lease.refusal(nowNanos);
        Door.Ticket ticket = outage.isPresent() ? null : door.admit(count, arrival, nowNanos);
        if (ticket == null) {
            accounts.refused.accept(count);
            reply.accept(EncodedReply.refusal(
                    request,
                    outage.or(arrival::refusal)
                            .orElse("The cluster is overloaded. Send the writes again after the delay."),
                    outage.isPresent() ? UNAVAILABLE_RETRY_MS : PackedRequest.RETRY_AFTER_MS));
            return;
        }
        Packer packer = packers.take();
        var packed = new PackedRequest(request, ticket, packer, accounts, reply);
        packers.give(packer);
        door.onPacked(ticket, packed.bytes());
        env.execute(() -> route(packed));
    }

    @Override
    public void get(String id, Reply<GetReply> reply) {
        env.execute(() -> {
            lease.refusal(env.nanos()).ifPresentOrElse(reply::unavailable, () -> lookups.add(id, reply));
            keepTicking();
        });
    }

    @Override
    public Export export() {
        return new Export() {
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
                    exporter = new Exporter(env, news);
                    exporters.add(exporter);
                    keepTicking();
                }
                return exporter;
            }
        };
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        switch (message.getBodyCase()) {
            case VIEW -> onView(message.getView());
            case CUT -> onCut(message.getCut());
            case LEDGER -> onLedgerMessage(from, message.getLedger());
            default -> {}
        }
    }

    @Override
    public void onIdle() {
        if (sendDue && pacer.isDue()) {
            send();
        }
        if (news.takeBarrierWish()) {
            tellAgent(Report.newBuilder().setBarrier(true));
        }
        long settled = door.settled();
        boolean shedding = door.shedding();
        if (settled != reported.getSettled() || shedding != reported.getShedding()) {
            reported = WritesReport.newBuilder()
                    .setSettled(settled)
                    .setShedding(shedding)
                    .setOffered(door.offered())
                    .build();
            tellAgent(Report.newBuilder().setWrites(reported));
        }
    }

    private void onView(View view) {
        lease.onView(view);
        news.onView(view);
        door.stretch(1 + view.getExtraPeriods());
        if (view.getGatewaysCount() < gateways) {
            door.onGatewayLost(env.nanos());
        }
        gateways = view.getGatewaysCount();
        for (int i = 0; i < view.getAdmissionsCount(); i++) {
            if (view.getGateways(i).getNode().equals(env.self().node()) && view.getAdmissions(i) != admission) {
                admission = view.getAdmissions(i);
                String reason = "This node was out of its cluster for a moment. A retry is safe.";
                Arrays.stream(streams).forEach(stream -> stream.fail(Long.MAX_VALUE, reason));
            }
        }
        for (int shard = 0; shard < view.getShardsCount(); shard++) {
            streams[shard].onPlacement(view.getShards(shard));
        }
        sendDue = true;
    }

    private void onCut(Cut cut) {
        lease.onCut(cut);
        packers.allow(cut.getRoom());
        news.onCut(cut);
        long nowNanos = env.nanos();
        door.onCut(cut.getSnapshot(), cut.getIndexed(), nowNanos);
        Intake sockets = intake;
        door.onHanded(sockets == null ? nowNanos : sockets.handedNanos());
        accounts.openRows.accept((double) door.rows());
        lookups.advance();
    }

    private void onLedgerMessage(Address from, LedgerMessage message) {
        switch (message.getOfCase()) {
            case RESULTS -> onResults(message.getResults());
            case LOOKUP_RESULT -> lookups.onResult(message.getLookupResult());
            case EXPORT_RESULT -> exporters.forEach(each -> each.onResult(from.node(), message.getExportResult()));
            default -> {}
        }
    }

    private void onResults(WriteResults results) {
        if (results.getGatewayIncarnation() != env.incarnation()) {
            return;
        }
        long nowNanos = env.nanos();
        for (BatchResult result : results.getResultsList()) {
            if (result.getShard() >= 0 && result.getShard() < Shards.COUNT) {
                streams[result.getShard()].onResult(result, nowNanos);
            }
        }
    }

    private void route(PackedRequest request) {
        if (request.chunks.isEmpty()) {
            request.finishEmpty();
            return;
        }
        for (PackedRequest.Chunk chunk : request.chunks) {
            streams[chunk.shard].add(chunk);
        }
        sendDue = true;
        keepTicking();
    }

    private void send() {
        long nowNanos = env.nanos();
        for (ShardStream stream : streams) {
            stream.send(nowNanos, this::bundle);
        }
        if (!bundles.isEmpty()) {
            pacer.onDone(
                    bundles.values().stream().mapToLong(bundle -> bundle.bytes).sum());
        }
        bundles.forEach(this::post);
        bundles.clear();
        sendDue = false;
    }

    private void bundle(Peer primary, WriteBatch batch) {
        Bundle bundle = bundles.computeIfAbsent(primary, key -> new Bundle());
        if (bundle.bytes >= Mail.ENOUGH_BYTES) {
            post(primary, bundle);
        }
        bundle.message.addBatches(batch);
        bundle.bytes += batch.getRows().size();
    }

    private void post(Peer primary, Bundle bundle) {
        bundle.message
                .setGatewayIncarnation(env.incarnation())
                .setPrimaryIncarnation(primary.getIncarnation())
                .setAdmission(admission)
                .setSnapshot(news.snapshot());
        Mail.toLedger(env, primary.getNode(), LedgerMessage.newBuilder().setWrites(bundle.message));
        bundle.message.clear();
        bundle.bytes = 0;
    }

    /** The quick timer runs only while there is work, so that an idle gateway costs little. */
    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            env.schedule(BUSY_TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        long nowNanos = env.nanos();
        lease.refusal(nowNanos).ifPresent(reason -> {
            Arrays.stream(streams).forEach(stream -> stream.fail(Long.MAX_VALUE, reason));
            lookups.fail(Long.MAX_VALUE, reason);
            exporters.forEach(exporter -> exporter.fail(reason));
        });
        boolean idle = true;
        for (ShardStream stream : streams) {
            stream.expire(nowNanos);
            idle &= stream.isIdle();
        }
        lookups.expire(nowNanos);
        lookups.advance();
        exporters.removeIf(Exporter::isOver);
        exporters.forEach(Exporter::advance);
        sendDue |= !idle;
        if (!idle || !lookups.isIdle() || !exporters.isEmpty()) {
            keepTicking();
        }
    }

    private void tellAgent(Report.Builder report) {
        env.send(
                new Address(env.self().node(), Address.AGENT),
                Envelope.newBuilder().setReport(report).build());
    }

    /** Books the end of each request, with the door and in the metrics. */
    private final class Accounts implements PackedRequest.Listener {
        final DoubleConsumer answered = env.meters().counter("writes_total", "Writes that were let in and answered.");
        final DoubleConsumer refused = env.meters().counter("writes_refused_total", "Writes refused at the door.");
        final DoubleConsumer failed =
                env.meters().counter("writes_failed_total", "Writes that were let in, but ended refused or unknown.");
        final DoubleConsumer ackSeconds =
                env.meters().histogram("write_ack_seconds", "Time from a request's arrival to its reply.");
        final DoubleConsumer openRows =
                env.meters().gauge("writes_open", "Writes that wait for their outcome, or for late regions.");

        @Override
        public void onAnswered(Door.Ticket ticket, int writes, int failedWrites) {
            door.onReplied(ticket, failedWrites == 0);
            answered.accept(writes);
            failed.accept(failedWrites);
            ackSeconds.accept((env.nanos() - ticket.arrivedNanos) / 1e9);
        }

        @Override
        public void onSettled(Door.Ticket ticket) {
            door.onSettled(ticket);
        }
    }
}
