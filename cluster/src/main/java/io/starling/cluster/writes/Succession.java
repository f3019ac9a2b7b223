package io.starling.cluster.writes;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Write;
import io.starling.cluster.ledger.rows.BatchLegend;
import io.starling.cluster.port.OpenReports;
import io.starling.cluster.port.Turn;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;

/**
 * Gives each report that follows another of its object in the same body that one's version. The ledger applies it only
 * after that, so it cannot overtake a report that was refused, and the gateway need not wait for any outcome.
 */
final class Succession {
    /** A body of which the ledger has refused more objects loses its rest, so that they need not be kept. */
    private static final int MOST_REFUSED = 1 << 16;

    private final LongOpenHashSet prints = new LongOpenHashSet();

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
            for (int row = 0; row < sheet.rows(); row++) {
                if (hasVersion(sheet, row)) {
                    long epoch = sheet.get(Columns.EPOCH, row, 0);
                    long seq = sheet.get(Columns.SEQ, row, 0);
                    OpenReports.Report earlier = open.add(
                            piece.print(row), new OpenReports.Report(epoch, seq, fate, piece.firstWrite() + row));
                    if (earlier != null) {
                        sheet.set(BatchLegend.AFTER_EPOCH, row, earlier.epoch());
                        sheet.set(BatchLegend.AFTER_SEQ, row, earlier.seq());
                    }
                }
            }
        }
    }

    private boolean repeatsAnId(List<SortedRows> pieces) {
        if (pieces.size() == 1 && pieces.get(0).count() < 2) {
            return false;
        }
        boolean repeats = false;
        for (SortedRows piece : pieces) {
            for (int row = 0; row < piece.writes() && !repeats; row++) {
                repeats = piece.sheet().has(Columns.ID, row) && !prints.add(piece.print(row));
            }
        }
        prints.clear();
        prints.trim(2 * Piece.BOUNDS.rows());
        return repeats;
    }

    private static boolean hasVersion(Sheet sheet, int row) {
        long kind = sheet.get(Columns.KIND, row, Write.Op.UPDATE_VALUE);
        return sheet.has(Columns.ID, row) && (kind == Write.Op.UPDATE_VALUE || kind == Write.Op.REMOVE_VALUE);
    }
}
