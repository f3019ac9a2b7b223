package io.starling.client.internal.sources;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Status;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.Watermark;
import io.starling.client.SourceLag;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Loop;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Turns the sources' lags into watermarks. Each goes through two gateways, so that losing one delays none. */
public final class SourceLinks extends WordLinks {
    private static final int WAYS = 2;

    /** A snapshot that came quickly is a better one to count from than a later one that was held up, for this long. */
    private static final long SNAPSHOT_HOLDS_NANOS = 200 * Loop.MILLI;

    private static final long WARN_EVERY_NANOS = 10_000 * Loop.MILLI;

    private final Supplier<List<SourceLag>> lags;
    private byte[] word = {};
    private long snapshot;
    private long snapshotNanos;
    private long answeredNanos;
    private long warnedNanos = -WARN_EVERY_NANOS;

    public SourceLinks(Loop loop, Directory directory, Supplier<List<SourceLag>> lags) {
        super(loop, directory, StarlingGrpc.getVouchMethod());
        this.lags = lags;
    }

    public void tick() {
        long now = loop.now(); // Before the lags are read, so that a pause between the two makes no watermark later.
        var request = VouchRequest.newBuilder();
        lags.get().forEach(lag -> request.addWatermarks(toWatermark(lag, now)));
        if (request.getWatermarksCount() == 0) {
            close();
            return;
        }
        word = request.build().toByteArray();
        tend(now - answeredNanos >= FURTHER_EVERY_NANOS);
        links.stream()
                .sorted(Comparator.comparing((WordLink link) -> link.silentNanos() / FURTHER_EVERY_NANOS)
                        .thenComparing(link -> link.spokeNanos))
                .limit(WAYS)
                .toList()
                .forEach(WordLink::speak);
    }

    @Override
    byte[] word() {
        return word;
    }

    @Override
    void onAnswer(byte[] message, int length) throws IOException {
        VouchReply reply = VouchReply.parser().parseFrom(message, 0, length);
        answeredNanos = loop.now();
        long passedNanos = answeredNanos - snapshotNanos;
        if (passedNanos <= MICROSECONDS.toNanos(reply.getSnapshot() - snapshot)
                || (passedNanos > SNAPSHOT_HOLDS_NANOS && reply.getSnapshot() > snapshot)
                || !reply.getError().isEmpty()) {
            snapshot = reply.getSnapshot();
            snapshotNanos = answeredNanos;
        }
        if (!reply.getError().isEmpty()) {
            warn(reply.getError());
        }
    }

    @Override
    void onFailure(Status status) {
        if (status.getCode() == Status.Code.INVALID_ARGUMENT || Failure.isDenial(status)) {
            warn(String.valueOf(status.getDescription()));
        }
    }

    private Watermark toWatermark(SourceLag lag, long now) {
        long afterMs = Math.floorDiv(now - snapshotNanos - NANOSECONDS.convert(lag.lag()), Loop.MILLI);
        return Watermark.newBuilder()
                .setSource(lag.source())
                .setSnapshot(snapshot)
                .setAfterMs((int) Math.max(Integer.MIN_VALUE, Math.min(Integer.MAX_VALUE, afterMs)))
                .setParts(lag.parts())
                .addAllReads(lag.reads())
                .setNoMoreParts(lag.noMoreParts())
                .build();
    }

    private void warn(String cause) {
        if (loop.now() - warnedNanos >= WARN_EVERY_NANOS) {
            warnedNanos = loop.now();
            Loop.LOG.log(Level.WARNING, "The cluster has not taken a source's watermark: " + cause);
        }
    }
}
