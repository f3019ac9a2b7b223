package io.starling.cluster.ledger.events;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Cuts a large record into numbered pieces. The cuts follow from the events alone, so the pieces of all nodes fit together. */
final class Pieces {
    static final int BYTES = 1 << 20;

    private final EventRecord.Builder piece;
    private final Consumer<EventRecord> out;
    private int room = BYTES;
    /** Of the last run, in all pieces. */
    private int eventsOfRun;

    /** The first so many events of a list end at this byte. */
    record Prefix(int events, int end) {}

    Pieces(EventRecord head, Consumer<EventRecord> out) {
        piece = head.toBuilder().clearRuns();
        this.out = out;
    }

    static boolean isPiece(EventRecord record) {
        return record.getMore() || record.getPiece() > 0;
    }

    /** One that is small enough stays whole. */
    static List<EventRecord> of(EventRecord record) {
        if (isPiece(record) || record.getSerializedSize() <= BYTES) {
            return List.of(record);
        }
        List<EventRecord> all = new ArrayList<>();
        var pieces = new Pieces(record, all::add);
        record.getRunsList().forEach(pieces::add);
        pieces.end();
        return all;
    }

    /** Appends the next piece's runs. */
    static void join(EventRecord.Builder whole, EventRecord next) {
        for (EventRun run : next.getRunsList()) {
            if (run.getSkipped() == 0) {
                whole.addRuns(run.toBuilder().clearContinued());
            } else {
                extend(whole, run.getEvents());
            }
        }
    }

    /** It ends with the event that reaches either bound. */
    static Prefix prefix(ByteString list, int mostEvents, int bytes) {
        try {
            CodedInputStream in = CodedInputStream.newInstance(list.asReadOnlyByteBufferList());
            int events = 0;
            for (; events < mostEvents && in.getTotalBytesRead() < Math.min(bytes, list.size()); events++) {
                in.skipField(in.readTag());
            }
            return new Prefix(events, in.getTotalBytesRead());
        } catch (IOException e) {
            throw new UncheckedIOException("Events have been damaged in memory", e);
        }
    }

    /** It may continue the run before it. */
    void add(EventRun run) {
        for (ByteString rest = run.getEvents(); !rest.isEmpty(); ) {
            int last = piece.getRunsCount() - 1;
            boolean continues = last >= 0
                    && piece.getRunsOrBuilder(last).getSnapshot() == run.getSnapshot()
                    && piece.getRunsOrBuilder(last).getChannel().equals(run.getChannel());
            if (room <= 0) {
                piece.getRunsBuilder(last).setContinued(continues);
                out.accept(piece.setMore(true).build());
                piece.clearRuns().clearMore().setPiece(piece.getPiece() + 1);
                room = BYTES;
            }
            eventsOfRun = continues ? eventsOfRun : 0;
            if (!continues || piece.getRunsCount() == 0) {
                piece.addRuns(run.toBuilder().clearEvents().setSkipped(eventsOfRun));
                room -= run.getChannelBytes().size();
            }
            Prefix taken = prefix(rest, Integer.MAX_VALUE, Math.max(1, room));
            extend(piece, rest.substring(0, taken.end));
            rest = rest.substring(taken.end);
            room -= taken.end;
            eventsOfRun += taken.events;
        }
    }

    void end() {
        out.accept(piece.build());
    }

    private static void extend(EventRecord.Builder record, ByteString events) {
        EventRun.Builder last = record.getRunsBuilder(record.getRunsCount() - 1);
        last.setEvents(last.getEvents().concat(events));
    }
}
