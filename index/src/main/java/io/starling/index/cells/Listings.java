package io.starling.index.cells;

import io.starling.index.store.Bits;
import io.starling.index.store.Numbers;
import io.starling.index.store.Room;
import io.starling.model.Invariant;
import io.starling.model.geo.Effort;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Puts queries' covers in the leaves that matter to them. All the covers of one listing bear its <i>ticket</i>. To take a
 * query out, its ticket is only cancelled. The covers go when their list is full, or when a sweep through all cells comes
 * by, and after that the ticket is used again.
 */
public final class Listings {
    private static final int BATCH = 256;

    /** The sweep goes round once while this part of the tickets is cancelled, and at least once in that time. */
    private static final double CANCELLED_PER_ROUND = 0.2;

    private static final double SLOWEST_ROUND_MICROS = 4_000_000;

    /** With fewer tickets, a round would come too often for what it finds. */
    private static final int LEAST_TICKETS = 64;

    /** A listing with more covers is a large one. */
    private static final int FEW_COVERS = 64;

    private final Cells cells;
    private final Room room;
    private final Zone.Source zones;
    private final ZoneWalk walk;
    private final Numbers tickets = new Numbers();
    private final Bits cancelled = new Bits();

    // The tickets that were cancelled before the present round began, and since.
    private IntArrayList sweeping = new IntArrayList();
    private IntArrayList waiting = new IntArrayList();

    /** By ticket. */
    private int[] coverCounts = {};

    /** The listings that lack covers, because their leaves divided when there was no room. */
    private final IntLinkedOpenHashSet incomplete = new IntLinkedOpenHashSet(0);

    /** How many more covers the listing that is being handed on may have. It has lost some if this is negative. */
    private int coversLeft;

    private final int[] swept = new int[BATCH];
    private int nextCell;
    private double roundsDue;
    private long sweptAt;

    // From the leaves that are being replaced: all tickets, those to list afresh, and the covers of the others.
    private final Bits noted = new Bits();
    private final IntArrayList relisted = new IntArrayList();
    private final LongArrayList handedOn = new LongArrayList();

    public Listings(Cells cells, Room room, Zone.Source zones) {
        this.room = room;
        this.cells = cells;
        this.zones = zones;
        walk = new ZoneWalk(cells, new Effort());
    }

    public int newTicket() {
        int ticket = tickets.take();
        if (ticket >= Cover.MOST_TICKETS) {
            Invariant.check(false, "A region lists %d queries, which is its limit. Add nodes.", ticket);
        }
        if (ticket >= coverCounts.length) {
            coverCounts = Arrays.copyOf(coverCounts, ticket + ticket / 2 + 2);
        }
        coverCounts[ticket] = 0;
        return ticket;
    }

    /** It takes effect by the next {@link #flush}. Returns false, and lists nothing, if there is no room. */
    public boolean list(int ticket, Grid[] grids) {
        int first = beginWalk(ticket);
        for (Grid grid : grids) {
            walk.walk(grid);
        }
        return endWalk(ticket, first);
    }

    /** How many more covers a listing may have that has so many. */
    public int roomFor(int covers) {
        long asSmall = Math.min(FEW_COVERS - covers, room.spareBytes(false) / CoverLists.COVER_BYTES);
        long asLarge = room.spareBytes(true) / CoverLists.COVER_BYTES;
        return (int) Math.min(Integer.MAX_VALUE, Math.max(0, Math.max(asSmall, asLarge)));
    }

    public long bytesOf(int ticket) {
        return (long) CoverLists.COVER_BYTES * coverCounts[ticket];
    }

    /** Gives the tickets whose queries must be listed afresh before the next matching. */
    public void takeIncomplete(IntConsumer action) {
        while (!incomplete.isEmpty()) {
            int ticket = incomplete.removeFirstInt();
            if (!cancelled.has(ticket)) {
                action.accept(ticket);
            }
        }
    }

    public void flush() {
        walk.listAll(cancelled);
    }

    public void cancel(int ticket) {
        cancelled.add(ticket);
        waiting.add(ticket);
        roundsDue += 1 / (CANCELLED_PER_ROUND * Math.max(LEAST_TICKETS, tickets.inUse()));
    }

    /** Takes the sweep as far as is due, and at most to the end of its round. */
    public void sweep(long snapshot) {
        roundsDue = Math.min(1, roundsDue + (double) (snapshot - sweptAt) / SLOWEST_ROUND_MICROS);
        sweptAt = snapshot;
        cells.covers.tidy();
        if (sweeping.isEmpty()) {
            IntArrayList empty = sweeping;
            sweeping = waiting;
            waiting = empty;
        }
        int end = (int) Math.min(cells.limit(), nextCell + roundsDue * cells.limit());
        roundsDue = sweeping.isEmpty() ? 0 : roundsDue - (double) (end - nextCell) / cells.limit();
        for (; nextCell < end && !sweeping.isEmpty(); nextCell = Math.min(end, nextCell + BATCH)) {
            sweep(nextCell, Math.min(end, nextCell + BATCH));
        }
        if (nextCell == cells.limit()) {
            nextCell = 0;
            while (!sweeping.isEmpty()) {
                int ticket = sweeping.popInt();
                cancelled.remove(ticket);
                tickets.giveBack(ticket);
            }
        }
    }

    /**
     * Notes the listings in a leaf that is about to divide or to be joined. A nearest query's cover holds for all the
     * leaves of a grid, so it can be handed on as it is. Other queries are listed afresh, and so is one
     * whose cover cannot tell which of them matter.
     */
    void noteListingsOf(Grid grid, int leaf) {
        long[] words = cells.covers.words();
        for (int at = cells.covers.start(leaf); at < cells.covers.end(leaf); at += Cover.WORDS) {
            int ticket = Cover.ticket(words[at + 1]);
            coverCounts[ticket]--;
            if (cancelled.has(ticket) || (!incomplete.isEmpty() && incomplete.contains(ticket)) || !noted.add(ticket)) {
                continue;
            }
            if (at < cells.covers.areasEnd(leaf) || grid.marginE7(words[at + 1]) == Double.POSITIVE_INFINITY) {
                relisted.add(ticket);
            } else {
                handedOn.add(words[at]);
                handedOn.add(words[at + 1]);
            }
        }
    }

    /** Puts the noted listings in the leaves that have taken the place of the old ones. */
    void relistAt(CellPosition position) {
        for (int at = 0; at < handedOn.size(); at += Cover.WORDS) {
            int ticket = Cover.ticket(handedOn.getLong(at + 1));
            noted.remove(ticket);
            int allowed = roomFor(coverCounts[ticket]);
            coversLeft = allowed;
            handOn(position, handedOn.getLong(at), handedOn.getLong(at + 1));
            coverCounts[ticket] += allowed - coversLeft;
            if (coversLeft < 0) {
                incomplete.add(ticket);
            }
        }
        handedOn.clear();
        while (!relisted.isEmpty()) {
            int ticket = relisted.popInt();
            noted.remove(ticket);
            int first = beginWalk(ticket);
            walk.walk(position);
            if (!endWalk(ticket, first)) {
                incomplete.add(ticket);
            }
        }
        flush();
    }

    private void handOn(CellPosition top, long centre, long shape) {
        double radiusE7 = Math.sqrt((double) Cover.rim(shape)) + top.grid().marginE7(shape);
        handOn(top.cell(), top.west(), top.south(), top.bits(), centre, shape, radiusE7);
    }

    private void handOn(int cell, long west, long south, int bits, long centre, long shape, double radiusE7) {
        if (coversLeft < 0 || !Cover.comesWithin(centre, shape, radiusE7, west, south, 1L << bits)) {
            return;
        }
        int link = cells.link(cell);
        if (link <= 0 && --coversLeft >= 0) {
            cells.covers.add(cell, centre, shape, false, cancelled);
        }
        for (int quarter = 0; link > 0 && quarter < 4; quarter++) {
            long x = west + ((long) (quarter & 1) << (bits - 1));
            handOn(link + quarter, x, south + ((long) (quarter >> 1) << (bits - 1)), bits - 1, centre, shape, radiusE7);
        }
    }

    /** Returns the first of the rows that the walk will add. */
    private int beginWalk(int ticket) {
        zones.describe(ticket, walk.zone);
        walk.allow(roomFor(coverCounts[ticket]));
        return walk.size();
    }

    /** Returns whether there is room for the walk's rows, and drops them if not. */
    private boolean endWalk(int ticket, int first) {
        if (walk.isOverfull()) {
            walk.truncate(first);
            return false;
        }
        coverCounts[ticket] += walk.size() - first;
        if (walk.size() >= BATCH) {
            flush();
        }
        return true;
    }

    private void sweep(int from, int to) {
        int count = 0;
        for (int cell = from; cell < to; cell++) {
            swept[count] = cell;
            count += (cells.covers.start(cell) - cells.covers.end(cell)) >>> 31;
        }
        cells.covers.fetch(swept, count);
        for (int i = 0; i < count; i++) {
            cells.covers.drop(swept[i], cancelled);
        }
    }
}
