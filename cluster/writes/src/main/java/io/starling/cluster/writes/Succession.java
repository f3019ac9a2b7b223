package io.starling.cluster.writes;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Write;
import io.starling.cluster.port.OpenReports;
import io.starling.cluster.port.ReportVersion;
import io.starling.cluster.port.Turn;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.shards.Shards;
import java.util.Arrays;
import java.util.List;

/**
 * Gives each write that follows a report of its object in the same body that one's version. The ledger applies it only
 * after that, so it cannot overtake a report that was refused, and the gateway need not wait for any outcome.
 */
final class Succession {
    /** A body of which the ledger has refused more objects loses its rest, so that they need not be kept. */
    private static final int MOST_REFUSED = 1 << 16;

    private static final long NO_FIX = Long.MAX_VALUE;
    private static final int CELLS_PER_ROW = 8;

    private final long[] prints = new long[1024];

    void link(List<SortedRows> pieces, Turn turn, OpenReports.Fate fate) {
        if (turn.isWhole() && !repeatsAnId(pieces)) {
            return;
        }
        OpenReports open = turn.reports();
        if (open.settle() > MOST_REFUSED) {
            turn.fail();
        }
        for (SortedRows piece : pieces) {
            Sheet sheet = piece.sheet();
            for (int row = piece.firstWrite(); row < piece.endWrite(); row++) {
                boolean isMark = sheet.get(Columns.KIND, row, 0) == Write.Op.MARK_VALUE;
                if (!isMark && !hasVersion(sheet, row)) {
                    continue;
                }
                Turn.Awaited awaited = turn.retries.awaitedBy(row);
                if (awaited != null && awaited.alone()) {
                    open.forget(piece.print(row));
                }
                ReportVersion failed = awaited == null ? null : awaited.report();
                if (failed != null) {
                    open.add(piece.print(row), new OpenReports.Report(failed.epoch(), failed.seq(), NO_FIX, fate, row));
                }
                long epoch = sheet.get(Columns.EPOCH, row, 0);
                long seq = sheet.get(Columns.SEQ, row, 0);
                long fixMillis = sheet.get(Columns.FIX_MILLIS, row, NO_FIX);
                OpenReports.Earlier earlier = isMark
                        ? open.earlier(piece.print(row))
                        : open.add(piece.print(row), new OpenReports.Report(epoch, seq, fixMillis, fate, row));
                if (earlier != null) {
                    name(earlier, sheet, row);
                }
            }
        }
    }

    private static void name(OpenReports.Earlier earlier, Sheet sheet, int row) {
        OpenReports.Report newest = earlier.newest();
        sheet.set(BatchLegend.AFTER_EPOCH, row, newest.epoch());
        sheet.set(BatchLegend.AFTER_SEQ, row, newest.seq());
        if (newest.fixMillis() != NO_FIX) {
            sheet.set(BatchLegend.AFTER_FIX_MILLIS, row, newest.fixMillis());
        }
        OpenReports.Report rival = earlier.rival();
        if (rival != null) {
            sheet.set(BatchLegend.ELSE_AFTER_EPOCH, row, rival.epoch());
            sheet.set(BatchLegend.ELSE_AFTER_SEQ, row, rival.seq());
        }
    }

    /** Rows of one id are in one shard, so a table that stays in the nearest cache does for one shard after another. */
    private boolean repeatsAnId(List<SortedRows> pieces) {
        if (pieces.size() == 1 && pieces.get(0).count() < 2) {
            return false;
        }
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            int rows = 0;
            for (int i = 0; i < pieces.size(); i++) {
                rows += pieces.get(i).count(shard);
            }
            if (rows > 1 && repeatsAnId(pieces, shard, CELLS_PER_ROW * Integer.highestOneBit(rows))) {
                return true;
            }
        }
        return false;
    }

    private boolean repeatsAnId(List<SortedRows> pieces, int shard, int cells) {
        long[] seen = cells <= prints.length ? prints : new long[cells];
        Arrays.fill(seen, 0, cells, 0);
        for (int i = 0; i < pieces.size(); i++) {
            SortedRows piece = pieces.get(i);
            for (int row = piece.count(shard) - 1; row >= 0; row--) {
                long print = piece.print(piece.place(shard, row)) | Long.MIN_VALUE;
                int at = (int) print & (cells - 1);
                for (; seen[at] != 0; at = (at + 1) & (cells - 1)) {
                    if (seen[at] == print) {
                        return true;
                    }
                }
                seen[at] = print;
            }
        }
        return false;
    }

    private static boolean hasVersion(Sheet sheet, int row) {
        long kind = sheet.get(Columns.KIND, row, Write.Op.UPDATE_VALUE);
        return sheet.has(Columns.ID, row) && (kind == Write.Op.UPDATE_VALUE || kind == Write.Op.REMOVE_VALUE);
    }
}
