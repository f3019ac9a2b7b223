package io.starling.cluster.writes;

import io.starling.cluster.env.Freshness;
import io.starling.cluster.port.Writes;
import io.starling.cluster.tickets.TicketBook;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.concurrent.TimeUnit;

/** Keeps what senders say of the writes that they hold or have dropped, as a ticket for each. Any thread may call it. */
final class HeldWrites {
    /** A sender repeats its word many times within this, unless it has ended or turned to another node. */
    private static final long WORD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Sender(String space, long name) {}

    /** The sender's own stamps order its words. This node's reading of them jumps when it hears the cluster's time again. */
    private record Said(long stampMs, TicketBook.Entry ticket) {}

    private final TicketBook book;

    /** In the order in which they lapse. */
    private final Object2ObjectLinkedOpenHashMap<Sender, Said> words = new Object2ObjectLinkedOpenHashMap<>();

    HeldWrites(TicketBook book) {
        this.book = book;
    }

    /** Takes any live request. */
    void onRequest(String space, Writes request, long sentNanos, long nowNanos) {
        long droppedNanos = request.droppedNanos() == 0 ? 0 : request.droppedNanos() + Freshness.PROMISED_NANOS;
        // A sender without a name can withdraw nothing, so its wait stands for its next writes only once it is overdue.
        long unnamedNanos = request.heldNanos() < Freshness.GRACE_NANOS ? 0 : request.heldNanos();
        long ageNanos = Math.max(droppedNanos, request.sender() != 0 ? request.holdingNanos() : unnamedNanos);
        if (request.sender() != 0) {
            replace(new Sender(space, request.sender()), request, ageNanos, sentNanos, nowNanos);
        } else if (ageNanos != 0) {
            book.open(space, sentNanos - ageNanos, request.senderName()).fail(nowNanos + Freshness.PROMISED_NANOS);
        }
    }

    private synchronized void replace(Sender sender, Writes request, long ageNanos, long sentNanos, long nowNanos) {
        while (!words.isEmpty() && words.values().iterator().next().ticket.isClosed()) {
            words.removeFirst();
        }
        Said before = words.get(sender);
        long stampMs = request.stamp().sentMs();
        if (before != null && stampMs != 0 && before.stampMs - stampMs > 2) {
            return; // It was overtaken on another connection. Stamps are in whole milliseconds.
        }
        words.remove(sender);
        if (ageNanos != 0) {
            TicketBook.Entry ticket = book.open(sender.space, sentNanos - ageNanos, request.senderName());
            ticket.fail(nowNanos + WORD_NANOS);
            words.put(sender, new Said(stampMs, ticket));
        }
        if (before != null) {
            before.ticket.close();
        }
    }
}
