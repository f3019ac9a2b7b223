package io.starling.server.api.json;

import static io.starling.server.api.json.ByteBuilder.ascii;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Locale;
import java.util.stream.IntStream;

/** The reply lines for one batch of a request's lines. Each is begun as its line is read, and ended with its outcome. */
public final class OutcomeLines {
    private static final byte[] ID = ascii("{\"id\":");
    private static final byte[] EPOCH = ascii(",\"epoch\":");
    private static final byte[] SEQ = ascii(",\"seq\":");
    private static final byte[] SNAPSHOT = ascii(",\"snapshot\":");
    private static final byte[] EXPIRES = ascii(",\"expires\":");
    private static final byte[] EXPIRED = ascii(",\"expired\":true");
    private static final byte[] UNTIL = ascii(",\"until\":");
    private static final byte[] LATER_MAY_FIT = ascii(",\"laterMayFit\":true");
    private static final byte[] OLDER_THAN_SPACE = ascii(",\"olderThanSpace\":true");
    private static final byte[] REASON = ascii(",\"reason\":");
    private static final byte[] RETRY = ascii(",\"retryAfterMs\":");
    private static final byte[] ERROR = ascii(",\"error\":");

    /** Callers who keep the buffers full are ended after this long. */
    private static final int NO_ROOM_RETRY_MS = 1000;

    /** By the outcome's number. */
    private static final byte[][] OUTCOMES = IntStream.range(
                    0, Outcome.getDescriptor().getValues().size())
            .mapToObj(number -> ascii(",\"outcome\":\"" + word(Outcome.forNumber(number)) + "\""))
            .toArray(byte[][]::new);

    /** The id of each write, and the id and all that follows of each bad line. */
    private final ByteBuilder begun = new ByteBuilder();

    /** Where each line's part of those ends. Those of bad lines are inverted. */
    private final IntArrayList ends = new IntArrayList();

    private final ByteBuilder digits = new ByteBuilder();
    private long digitsSnapshot = -1;
    private int written;
    private int writtenBytes;
    private int outcomes;
    private int details;

    public void add(WriteDraft write) {
        write.quoteId(begun);
        ends.add(begun.size());
    }

    /** One that found no room was not read and may be a mark, so it is refused only if no other copy can exist. */
    public void add(Line.Bad line, boolean mayRepeat) {
        ByteBuilder out = line.id() == null ? begun.add(ascii("null")) : begun.quoted(line.id());
        if (line.noRoom()) {
            out.add(OUTCOMES[mayRepeat ? Outcome.UNKNOWN_VALUE : Outcome.REFUSED_VALUE])
                    .add(RETRY)
                    .whole(NO_ROOM_RETRY_MS);
        } else {
            out.add(OUTCOMES[Outcome.INVALID_VALUE]);
        }
        out.add(ERROR).quoted(line.error());
        ends.add(~begun.size());
    }

    public int size() {
        return ends.size();
    }

    /** About what it takes on the heap, with its reply. */
    public long heldBytes() {
        return begun.array().length + 20L * size();
    }

    public boolean hasNext() {
        return written < size();
    }

    /** The reply is the one for all the writes. */
    public void writeNext(WriteReply reply, ByteBuilder out) {
        int end = ends.getInt(written++);
        int start = writtenBytes;
        writtenBytes = end < 0 ? ~end : end;
        out.add(ID).add(begun.array(), start, writtenBytes);
        if (end >= 0) {
            int index = outcomes++;
            boolean detailed = details < reply.getDetailsCount()
                    && reply.getDetails(details).getIndex() == index;
            outcome(reply, index, detailed ? reply.getDetails(details++) : WriteDetail.getDefaultInstance(), out);
        }
        out.add('}').add('\n');
    }

    private void outcome(WriteReply reply, int index, WriteDetail detail, ByteBuilder out) {
        int outcome = reply.getOutcomesValue(index);
        out.add(OUTCOMES[outcome]);
        if (outcome == Outcome.SUPERSEDED_VALUE) {
            out.add(EPOCH).whole(detail.getEpoch()).add(SEQ).whole(detail.getSeq());
        }
        if (outcome == Outcome.INVALID_VALUE) {
            out.add(ERROR).quoted(detail.getError());
        } else if (outcome == Outcome.REFUSED_VALUE || outcome == Outcome.UNKNOWN_VALUE) {
            out.add(RETRY).whole(reply.getRetryAfterMs()).add(ERROR).quoted(reply.getReason());
            if (reply.getLaterMayFit()) {
                out.add(LATER_MAY_FIT);
            }
            if (reply.getOlderThanSpace()) {
                out.add(OLDER_THAN_SPACE);
            }
            if (outcome == Outcome.UNKNOWN_VALUE && reply.getUntil() != 0) {
                out.add(UNTIL).whole(reply.getUntil());
            }
        } else {
            snapshot(reply.getSnapshots(index), out);
        }
        if (detail.getExpires() != 0) {
            out.add(EXPIRES).whole(detail.getExpires());
        }
        if (detail.getExpired()) {
            out.add(EXPIRED);
        }
        if (detail.getReasonValue() != 0) {
            out.add(REASON).quoted(word(detail.getReason()));
        }
    }

    /** Nearly all of a batch have the same. */
    private void snapshot(long snapshot, ByteBuilder out) {
        if (snapshot != digitsSnapshot) {
            digitsSnapshot = snapshot;
            digits.clear().add(SNAPSHOT).whole(snapshot);
        }
        out.add(digits.array(), 0, digits.size());
    }

    private static String word(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
