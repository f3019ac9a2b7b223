package io.starling.client.internal.writes;

import io.starling.api.rows.RunWriter;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.client.internal.transport.Slices;
import java.util.stream.IntStream;

/** Turns batches into requests, and undoes the packing of their replies. */
public final class Packing {
    private static final int MOST_KEPT_BYTES = 512 << 10;

    private final Sheet gathered = new Sheet();
    private final RunWriter writer = new RunWriter();
    private byte[] kept = {};
    private Slices keptFor = new Slices();

    /** Takes the request's other fields, and the highest packing that its gateway has named. */
    public Slices encode(WriteRequest.Builder request, Batch batch, int packing) {
        if (packing < WriteRows.PACKING) {
            Sheet rows = rowsOf(batch);
            IntStream.range(0, rows.rows()).forEach(row -> request.addWrites(WritePage.spelled(rows, row)));
            return Slices.of(request.build().toByteArray());
        }
        Slices encoded = Slices.of(request.build().toByteArray());
        Prepacked prepacked = isOneCall(batch) ? batch.runs.get(0).submission.prepacked : null;
        if (prepacked != null) {
            prepacked.addTo(encoded);
            return encoded;
        }
        byte[] field = arrayFor(encoded, Prepacked.fieldBytes(writer.encode(rowsOf(batch))));
        encoded.add(field, 0, Prepacked.writeField(writer, field));
        return encoded;
    }

    /** The reply with one outcome for each write, unless it is for more than a request can have. */
    static WriteReply unpack(WriteReply reply) {
        int groups = reply.getRepeatsCount();
        if (groups == 0
                || groups != reply.getOutcomesCount()
                || groups != reply.getSnapshotsCount()
                || reply.getRepeatsList().stream()
                                .mapToLong(Integer::toUnsignedLong)
                                .sum()
                        > WriteRows.MOST_ROWS) {
            return reply;
        }
        WriteReply.Builder whole =
                reply.toBuilder().clearOutcomes().clearSnapshots().clearRepeats();
        for (int group = 0; group < groups; group++) {
            for (int i = reply.getRepeats(group); i > 0; i--) {
                whole.addOutcomesValue(reply.getOutcomesValue(group)).addSnapshots(reply.getSnapshots(group));
            }
        }
        return whole.build();
    }

    /** gRPC mostly copies a message at once, and its array then serves the next. */
    private byte[] arrayFor(Slices message, int bytes) {
        if (bytes > MOST_KEPT_BYTES) {
            return new byte[bytes];
        }
        kept = keptFor.available() == 0 && kept.length >= bytes ? kept : new byte[bytes];
        keptFor = message;
        return kept;
    }

    private static boolean isOneCall(Batch batch) {
        return batch.runs.size() == 1
                && batch.size() == batch.runs.get(0).submission.size();
    }

    private Sheet rowsOf(Batch batch) {
        if (isOneCall(batch)) {
            return batch.runs.get(0).submission.sheet();
        }
        gathered.clear();
        batch.runs.forEach(run -> gathered.addAll(run.submission.sheet(), run.from, run.to));
        return gathered;
    }
}
