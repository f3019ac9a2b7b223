package io.starling.cluster.writes;

import io.starling.api.rows.Columns;
import io.starling.api.rows.RunReader;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.cluster.port.Writes;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.rows.RowWriter;
import io.starling.cluster.rows.SecretHash;
import io.starling.cluster.wire.CutNotice;
import io.starling.model.BadInput;
import io.starling.model.ClockGap;
import io.starling.model.PackedWrites;
import io.starling.model.SpacePrefix;
import io.starling.model.WriteFields;
import io.starling.model.WriteRules;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Checks one request's writes after another's, and turns them into rows. */
final class Packer {
    private static final Sheet NO_SHEET = new Sheet();

    final Succession succession = new Succession();

    private final RowWriter rows = new RowWriter();
    private final WriteFields write = new WriteFields();
    private final PackedWrites packed = new PackedWrites();
    private final RunReader reader = Writes.newReader();
    private final SecretHash secret;

    /** That of the request that is being packed. */
    private Sheet sheet = NO_SHEET;

    /** Takes the seed for the check of {@link Handles}. */
    Packer(long seed) {
        secret = new SecretHash(seed);
    }

    /** What it keeps alive, which includes the last request. */
    int capacity() {
        return write.bytes().length;
    }

    /**
     * Returns the valid writes in at least one piece, and notes the others in the reply.
     *
     * @param cut the newest, by which fix times are judged
     */
    List<SortedRows> pack(
            Writes request, boolean live, CutNotice cut, Packers.Bounds bounds, RequestRows into, EncodedReply reply) {
        sheet = into.sheet;
        sheet.clear();
        Writes.Reader spelled = (index, bytes, from, to) -> {
            try {
                request.checkAllowed(write.read(bytes, from, to).getOpValue());
                WriteRules.check(write);
                if (write.hasFixTime()) {
                    checkFixTime(write.getFixTime(), live, cut);
                }
                rows.set(sheet, index, write);
            } catch (BadInput bad) {
                reject(request, index, bad, reply);
            }
        };
        if (request.isPacked()) {
            readPacked(request, live, cut, spelled, reply);
        } else {
            sheet.add(request.count());
            request.forEach(spelled);
        }
        refuseBeyondLimit(request, reply);
        if (request.space() != SpacePrefix.DEFAULT) {
            prefixIds(SpacePrefix.bytes(request.space()));
        }
        sheet = NO_SHEET;
        return into.cut(bounds, secret);
    }

    private void refuseBeyondLimit(Writes request, EncodedReply reply) {
        for (int index = request.admitted(); index < request.count(); index++) {
            if (isValid(index)) {
                reply.set(index, Outcome.REFUSED_VALUE, 0);
                reply.setFailure(request.whyNotAll(), Piece.RETRY_AFTER_MS);
            }
        }
        sheet.erase(request.admitted(), request.count());
    }

    /** A forget has no id, and gets the prefix alone. */
    private void prefixIds(byte[] prefix) {
        byte[] id = Arrays.copyOf(prefix, SpacePrefix.ID_BYTES);
        for (int index = 0; index < sheet.rows(); index++) {
            if (isValid(index)) {
                long plain = sheet.get(Columns.ID, index, 0);
                System.arraycopy(sheet.texts(), Sheet.textStart(plain), id, prefix.length, Sheet.textLength(plain));
                sheet.setText(Columns.ID, index, id, 0, prefix.length + Sheet.textLength(plain));
            }
        }
    }

    private boolean isValid(int index) {
        return sheet.has(Columns.ID, index) || sheet.has(Columns.PAYLOAD, index);
    }

    private void readPacked(Writes request, boolean live, CutNotice cut, Writes.Reader spelled, EncodedReply reply) {
        try {
            request.unpack(reader, sheet);
        } catch (BadInput bad) {
            sheet.add(request.count());
            IntStream.range(0, request.count()).forEach(index -> reject(request, index, bad, reply));
            return;
        }
        boolean onlyReports = PackedWrites.hasOnlyReports(sheet);
        boolean onlyTagsAreLeft = onlyReports && !sheet.usesAny(Columns.FIELDS | Columns.mask(Columns.FIX_MILLIS));
        long[] lists = sheet.column(Columns.LIST);
        for (int index = 0; index < sheet.rows(); index++) {
            if (onlyTagsAreLeft && lists[index] == Sheet.ABSENT) {
                continue;
            }
            if (packed.isPlain(sheet, index, onlyReports)) {
                adopt(request, index, live, cut, reply);
            } else {
                byte[] bytes = WriteRows.spell(sheet, index).toByteArray();
                sheet.erase(index, index + 1);
                spelled.read(index, bytes, 0, bytes.length);
            }
        }
    }

    private void adopt(Writes request, int index, boolean live, CutNotice cut, EncodedReply reply) {
        try {
            if (sheet.has(Columns.FIX_MILLIS, index)) {
                checkFixTime(sheet.get(Columns.FIX_MILLIS, index), live, cut);
            }
            if (sheet.has(Columns.LIST, index)) {
                rows.setTags(sheet, index, sheet.texts(), packed.tags());
            }
        } catch (BadInput bad) {
            reject(request, index, bad, reply);
        }
    }

    private static void checkFixTime(long millis, boolean live, CutNotice cut) {
        long shift = ClockGap.shiftMillis(millis, cut.getSnapshot(), cut.getClockGapMicros());
        WriteRules.checkFixTime(millis, live, cut.getSnapshot() / 1000 - shift);
    }

    private void reject(Writes request, int index, BadInput bad, EncodedReply reply) {
        sheet.erase(index, index + 1);
        reply.set(index, Outcome.INVALID_VALUE, 0);
        request.turn().retries.onInvalid(index);
        reply.add(WriteDetail.newBuilder().setIndex(index).setError(bad.getMessage()));
    }
}
