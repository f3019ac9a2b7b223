package io.starling.server.api.exchange;

import io.starling.cluster.port.Arrival;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.intake.Backlog;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.intake.OwnWait;
import io.starling.server.api.intake.Writer;
import io.starling.server.api.json.ByteBuilder;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries a request's body from its event loop to its lane, and knows how long live writes have waited in it. */
final class BodyQueue implements Backlog {
    private static final int ROOM_BYTES = 256 << 10;

    /** As much as a gRPC stream's window, so that a live sender is held back in overload and not by a burst. */
    private static final int LIVE_ROOM_BYTES = 4 << 20;

    /** About what a chunk costs beyond its bytes. */
    private static final int OVERHEAD_BYTES = 100;

    /** A bad line takes as long as this many good bytes, however short it is. */
    private static final int LINE_WEIGHT = 512;

    /** An empty one ends the body. Only writes have an arrival. */
    @SuppressWarnings("ArrayRecordComponent")
    record Chunk(byte[] bytes, @Nullable Arrival arrival, int weight) {}

    private final Connection connection;
    private final Budget.Account memory;
    private final Runnable onRoom;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();

    /** Of the live chunks that wait or are in the lane's hands, oldest first. */
    private final ArrayDeque<Arrival> unhanded = new ArrayDeque<>();

    /** For the live chunks that are bound to be refused, until they have been. */
    private @Nullable OwnWait ownWait;

    private int passedChunks;
    private int takenLive;
    private int bytes;
    private long weight;
    private int roomBytes;
    private boolean full;

    /** The sender has been held back since this arrival, and the lane has not run dry. */
    private @Nullable Arrival heldBack;

    /** @param onRoom runs on the event loop when a queue that was full has room again */
    BodyQueue(Connection connection, Budget.Account memory, Runnable onRoom) {
        this.connection = connection;
        this.memory = memory;
        this.onRoom = onRoom;
    }

    synchronized void expectWrites(Writer writer) {
        ownWait = writer.newWait();
    }

    /** For the event loop, as the bytes are read. */
    synchronized void add(byte[] piece, @Nullable Arrival arrival) {
        bytes += piece.length + OVERHEAD_BYTES;
        boolean fits = memory.add((long) piece.length + OVERHEAD_BYTES);
        roomBytes = isLive(arrival) && fits ? LIVE_ROOM_BYTES : ROOM_BYTES;
        full = bytes >= roomBytes;
        if (arrival != null && isLive(arrival)) {
            // An empty socket does not show that a sender who was held back has caught up: more may be on the way.
            if (heldBack != null && !chunks.isEmpty()) {
                arrival = heldBack;
            } else {
                heldBack = full ? arrival : null;
            }
            unhanded.add(arrival);
            connection.track(this);
        } else if (arrival != null && isPassed(arrival)) {
            passedChunks++;
            Objects.requireNonNull(ownWait).begin(arrival.earliestNanos());
        }
        chunks.add(new Chunk(piece, arrival, weightOf(piece)));
        weight += chunks.getLast().weight;
    }

    private static int weightOf(byte[] piece) {
        int weight = piece.length;
        for (int at = 0; at < piece.length && weight <= Exchange.LIGHT_BYTES; weight += LINE_WEIGHT) {
            at = ByteBuilder.lineEnd(piece, at, piece.length) + 1;
        }
        return weight;
    }

    synchronized boolean isEmpty() {
        return chunks.isEmpty();
    }

    /** The most work that what waits may be, in bytes of good input. It is exact only up to what is light. */
    synchronized long weight() {
        return weight;
    }

    synchronized boolean isFull() {
        return full;
    }

    /** For the lane. Returns null if nothing waits. */
    synchronized @Nullable Chunk take() {
        Chunk chunk = chunks.poll();
        if (chunk != null) {
            bytes -= chunk.bytes.length + OVERHEAD_BYTES;
            memory.give((long) chunk.bytes.length + OVERHEAD_BYTES);
            weight -= chunk.weight;
            takenLive += isLive(chunk.arrival) ? 1 : 0;
            passedChunks -= isPassed(chunk.arrival) ? 1 : 0;
            if (full && bytes < roomBytes) {
                full = false;
                connection.post(onRoom);
            }
        }
        return chunk;
    }

    /** The whole lines in what was taken have gone to the gateway. */
    synchronized void onHanded() {
        for (; takenLive > 0; takenLive--) {
            unhanded.poll();
        }
        if (ownWait != null && passedChunks == 0) {
            ownWait.end();
        }
    }

    /** As {@link Exchange#passOver}. */
    synchronized Optional<Arrival> passOver(long beforeNanos) {
        if (unhanded.isEmpty() || unhanded.element().earliestNanos() >= beforeNanos) {
            return Optional.empty();
        }
        var obstructed = new Arrival(unhanded.element().earliestNanos(), Arrival.Kind.OBSTRUCTED);
        Objects.requireNonNull(ownWait).begin(obstructed.earliestNanos());
        passedChunks = chunks.size();
        for (int left = chunks.size(); left > 0; left--) {
            Chunk chunk = chunks.remove();
            chunks.add(new Chunk(chunk.bytes, obstructed, chunk.weight));
        }
        unhanded.clear();
        takenLive = 0;
        heldBack = null;
        return Optional.of(obstructed);
    }

    /** Nothing more will be taken. Each chunk that waits is handed over before its time stops counting. */
    synchronized void abandon(Consumer<Chunk> onDropped) {
        chunks.forEach(onDropped);
        chunks.clear();
        unhanded.clear();
        passedChunks = 0;
        onHanded();
        if (full) {
            full = false;
            connection.post(onRoom);
        }
    }

    @Override
    public synchronized OptionalLong waitingSince(long polledNanos) {
        return unhanded.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(unhanded.element().earliestNanos());
    }

    private static boolean isLive(@Nullable Arrival arrival) {
        return arrival != null && arrival.kind() == Arrival.Kind.LIVE;
    }

    private static boolean isPassed(@Nullable Arrival arrival) {
        return arrival != null && arrival.isAwaited() && !isLive(arrival);
    }
}
