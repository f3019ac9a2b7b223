package io.starling.cluster.queries;

import io.starling.api.ChangeReader;
import io.starling.api.v1.Change;
import io.starling.model.Invariant;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Folds a plan's held pieces into one change, without knowing its members. The parts stood at one snapshot before the
 * pieces and stand at one after them, so an object was in one part at most, and is in one at most. A key
 * names one object throughout, since the ledger uses a key again only weeks after its object has gone.
 */
final class NetChange {
    private static final int NO_PART = -1;

    /** A table left larger than this would cost a cache miss for each key of the many small folds. */
    private static final int SMALL_FOLD = 512;

    private static final int KEPT_FATES = 1 << 14;

    /** What became of one object. */
    private static final class Fate {
        int key;
        boolean wasMember;
        int lastSeenIn;
        int heldBy;
        int idPiece;
        int idFrom;
        int idTo;

        /** The newest member is {@code start} to {@code end}, less its id field from {@code gap} to {@code gapEnd}. */
        int piece;

        int start;
        int gap;
        int gapEnd;
        int end;
    }

    private final Pieces pieces;
    private final ChangeReader reader = new ChangeReader();
    private final Int2IntOpenHashMap fateByKey = new Int2IntOpenHashMap();
    private final List<Fate> fates = new ArrayList<>();
    private int count;

    NetChange(Pieces pieces) {
        this.pieces = pieces;
        fateByKey.defaultReturnValue(-1);
    }

    /** Writes nothing if the pieces cancel out. */
    void fold(Plan plan, boolean moves, ProtoBuffer change) {
        boolean reset = !plan.published;
        for (int index = 0; index < plan.parts.length; index++) {
            Part part = plan.parts[index];
            for (int piece = part.firstPiece; piece != Pieces.NONE; piece = pieces.following(piece)) {
                reader.open(pieces.source(piece), pieces.offset(piece), pieces.offset(piece) + pieces.length(piece));
                while (reader.next()) {
                    if (reader.step() != ChangeReader.Step.RESET) {
                        note(index, piece);
                    } else {
                        Invariant.check(
                                !part.published && piece == part.firstPiece,
                                "Region %d reset a result that it had begun",
                                part.route.region);
                    }
                }
            }
        }
        if (reset) {
            change.varintField(Change.RESET_FIELD_NUMBER, 1);
        }
        for (int i = 0; i < count; i++) {
            write(fates.get(i), moves, change);
            if (count <= SMALL_FOLD) {
                fateByKey.remove(fates.get(i).key);
            }
        }
        if (count > SMALL_FOLD) {
            fateByKey.clear();
            fateByKey.trim(SMALL_FOLD);
        }
        count = 0;
        if (fates.size() > KEPT_FATES) {
            fates.subList(KEPT_FATES, fates.size()).clear();
        }
    }

    private void note(int part, int piece) {
        Fate fate = fateOf(reader.key());
        if (fate.lastSeenIn != part) {
            fate.lastSeenIn = part;
            fate.wasMember |= reader.step() != ChangeReader.Step.ENTERED;
        }
        if (fate.heldBy != NO_PART && fate.heldBy != part) {
            return; // It ended up in an earlier part, so it only passes through this one.
        }
        if (reader.step() == ChangeReader.Step.LEFT) {
            fate.heldBy = NO_PART;
            return;
        }
        fate.heldBy = part;
        fate.piece = piece;
        fate.start = reader.start();
        fate.gap = reader.idStart();
        fate.gapEnd = reader.idEnd();
        fate.end = reader.end();
        if (reader.step() == ChangeReader.Step.ENTERED) {
            fate.idPiece = piece;
            fate.idFrom = reader.idStart();
            fate.idTo = reader.idEnd();
        }
    }

    private Fate fateOf(int key) {
        int index = fateByKey.putIfAbsent(key, count);
        if (index >= 0) {
            return fates.get(index);
        }
        if (count == fates.size()) {
            fates.add(new Fate());
        }
        Fate fate = fates.get(count++);
        fate.key = key;
        fate.wasMember = false;
        fate.lastSeenIn = NO_PART;
        fate.heldBy = NO_PART;
        return fate;
    }

    private void write(Fate fate, boolean moves, ProtoBuffer change) {
        if (fate.heldBy == NO_PART) {
            if (fate.wasMember) {
                change.varintField(Change.LEFT_FIELD_NUMBER, fate.key);
            }
        } else if (!fate.wasMember || moves) {
            int idBytes = fate.wasMember ? 0 : fate.idTo - fate.idFrom;
            int head = fate.gap - fate.start;
            int tail = fate.end - fate.gapEnd;
            change.beginField(
                    fate.wasMember ? Change.MOVED_FIELD_NUMBER : Change.ENTERED_FIELD_NUMBER, head + idBytes + tail);
            change.append(pieces.source(fate.piece), fate.start, head);
            if (idBytes > 0) {
                change.append(pieces.source(fate.idPiece), fate.idFrom, idBytes);
            }
            change.append(pieces.source(fate.piece), fate.gapEnd, tail);
        }
    }
}
