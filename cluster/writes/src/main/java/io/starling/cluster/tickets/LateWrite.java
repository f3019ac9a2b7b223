package io.starling.cluster.tickets;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.starling.api.v1.Member;
import io.starling.api.v1.Write;
import io.starling.cluster.rows.Row;
import io.starling.model.SpacePrefix;
import io.starling.model.geo.Place;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** One write in a node's list. */
final class LateWrite {
    /** However short a write is, every gateway and its object's copies have work with it, just when time is short. */
    private static final int LEAST_BYTES = 100;

    static final Comparator<LateWrite> OLDEST_FIRST = Comparator.comparing(
                    (LateWrite write) -> write.question.ticket(), TicketBook.OLDEST_FIRST)
            .thenComparingLong(write -> write.number);

    static final Comparator<LateWrite> FIRST_DUE = Comparator.comparing((LateWrite write) -> !write.hasChanged)
            .thenComparing((one, other) -> Long.signum(one.dueNanos - other.dueNanos))
            .thenComparing(OLDEST_FIRST);

    private final long number;
    private final long epoch;
    private final long seq;
    final TicketBook.Question question;
    final String spaceName;
    final int space;
    final String id;

    /** Whether it changes only its own object, at its present place and at {@link #place}. */
    final boolean isPlain;

    /** Where it would put its object, or {@link Bulletins#ANYWHERE} if it gives no place. */
    final long place;

    Bulletins.@Nullable Spot spot;

    /** When the ledger is next asked about it, and how often that has been since its object last changed. */
    long dueNanos;

    int attempts;

    /** Its object shows signs of having it. Such a write is asked about first. */
    boolean hasChanged;

    LateWrite(long number, String spaceName, TicketBook.Question question) {
        this.number = number;
        this.question = question;
        this.spaceName = spaceName;
        byte[] bytes = question.write().row().toByteArray();
        var row = new Row();
        row.read(bytes, 0);
        epoch = row.epoch;
        seq = row.seq;
        space = SpacePrefix.spaceOf(bytes, row.idOffset, row.idLength);
        int prefix = space == SpacePrefix.DEFAULT ? 0 : SpacePrefix.bytes(space).length;
        id = new String(bytes, row.idOffset + prefix, row.idLength - prefix, UTF_8);
        isPlain = row.op == Write.Op.UPDATE_VALUE || row.op == Write.Op.REMOVE_VALUE || row.op == Write.Op.MARK_VALUE;
        place = row.op == Write.Op.UPDATE_VALUE ? Place.of(row.lonE7, row.latE7) : Bulletins.ANYWHERE;
    }

    /** Whether it is a report, and its object has that or a later one. */
    boolean isReachedBy(Member object) {
        return place != Bulletins.ANYWHERE
                && (object.getEpoch() == epoch ? object.getSeq() >= seq : object.getEpoch() > epoch);
    }

    int bytes() {
        return bytesOf(question.write());
    }

    static int bytesOf(FailedRow write) {
        return Math.max(LEAST_BYTES, write.row().size());
    }
}
