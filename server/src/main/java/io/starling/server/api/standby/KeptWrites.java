package io.starling.server.api.standby;

import com.google.common.collect.Lists;
import io.starling.api.Cursor;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.port.Tickets.Ticket;
import io.starling.cluster.port.Writes;
import io.starling.model.Limits;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.WriteLines;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The live writes that have gone to one gateway of late. One that has read a write and answers for long enough has
 * applied it, or has told the cluster that it is missing. Otherwise this node accounts for it. Any thread may call.
 */
final class KeptWrites {
    private static final int OVERHEAD_BYTES = 100;
    private static final long READ_WITHIN_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.STANDBY_WAIT_MS);

    enum Form {
        LINES,
        MESSAGE,
        /** There was no room for them, or they cannot be read here. */
        UNREAD
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Piece(
            String space,
            long arrivedNanos,
            long passedNanos,
            Form form,
            byte[] bytes,
            @Nullable Flow flow,
            long endInFlow) {
        boolean isOnItsWay() {
            return flow != null && flow.readBytes() < endInFlow;
        }
    }

    final LiveWriters writers;
    final Budget.Account memory;
    private final LongSupplier clock;
    private final Executor parser;
    private final ArrayDeque<Piece> pieces = new ArrayDeque<>();
    private boolean givenUp;

    KeptWrites(LiveWriters writers, Budget budget, LongSupplier clock, Executor parser) {
        this.writers = writers;
        this.clock = clock;
        this.parser = parser;
        memory = budget.open();
    }

    /** Takes whole lines, or one gRPC message. */
    synchronized void keep(String space, Connection caller, Form form, byte[] bytes) {
        if (memory.take((long) bytes.length + OVERHEAD_BYTES)) {
            add(space, caller, form, bytes);
        } else {
            keepUnread(space, caller);
        }
    }

    synchronized void keepUnread(String space, Connection caller) {
        add(space, caller, Form.UNREAD, new byte[0]);
    }

    private void add(String space, Connection caller, Form form, byte[] bytes) {
        Flow flow = Flow.of(caller);
        long end = flow == null ? 0 : flow.passedBytes();
        pieces.add(new Piece(space, caller.earliestNanos(), clock.getAsLong(), form, bytes, flow, end));
        if (givenUp) {
            onDoubt();
        }
    }

    /** Those with writes that the gateway is not known to have read. */
    synchronized List<Flow> unconfirmed() {
        return pieces.stream()
                .filter(Piece::isOnItsWay)
                .map(piece -> Objects.requireNonNull(piece.flow))
                .distinct()
                .toList();
    }

    /** The gateway has answered a question of this time. */
    synchronized void onAlive(long askedNanos) {
        doubt(piece -> piece.isOnItsWay() && askedNanos - piece.passedNanos > READ_WITHIN_NANOS);
        while (!pieces.isEmpty() && askedNanos - pieces.element().passedNanos > Freshness.PROMISED_NANOS) {
            free(pieces.remove());
        }
    }

    /** The gateway may be lost. If it is not, the ledger soon has the writes, which ends their tickets. */
    synchronized void onDoubt() {
        doubt(piece -> true);
    }

    /** No gateway will answer, so from now on it accounts for each write at once. */
    synchronized void giveUp() {
        givenUp = true;
        onDoubt();
    }

    private void doubt(Predicate<Piece> which) {
        pieces.stream()
                .filter(which)
                .collect(Collectors.groupingBy(piece -> List.of(piece.space, piece.form)))
                .values()
                .forEach(alike -> Lists.partition(alike, alike.get(0).form == Form.MESSAGE ? 1 : alike.size())
                        .forEach(this::account));
        pieces.removeIf(which);
    }

    /** The ticket does not wait for the parser, which may be starved. */
    private void account(List<Piece> alike) {
        long arrivedNanos = alike.stream().mapToLong(Piece::arrivedNanos).min().orElseThrow();
        Ticket ticket = writers.open(alike.get(0).space, arrivedNanos);
        parser.execute(() -> settle(ticket, alike));
    }

    private void settle(Ticket ticket, List<Piece> alike) {
        alike.forEach(this::free);
        switch (alike.get(0).form) {
            case UNREAD -> ticket.fail();
            case MESSAGE -> settleMessage(ticket, alike.get(0).bytes);
            case LINES -> {
                var lines = new ByteBuilder();
                alike.forEach(piece -> lines.add(piece.bytes).add('\n'));
                LiveWriters.settle(ticket, WriteLines.encode(lines));
            }
        }
    }

    private static void settleMessage(Ticket ticket, byte[] message) {
        try {
            LiveWriters.settle(ticket, new Writes(message, message.length));
        } catch (Cursor.Broken invalid) {
            ticket.close(); // Invalid writes make nothing stale.
        }
    }

    private void free(Piece piece) {
        memory.give(piece.form == Form.UNREAD ? 0 : (long) piece.bytes.length + OVERHEAD_BYTES);
    }
}
