package io.starling.cluster.port;

import com.google.protobuf.ByteString;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import java.util.Optional;
import java.util.function.Consumer;

/** A gateway's way to the ledger. */
public interface WritePort {
    /**
     * Checks and packs the writes on the caller's thread, after which their bytes may change. Replies exactly once, on
     * any thread, with an encoded {@link WriteReply}. Requests from one thread reach each shard in order.
     */
    void write(Writes writes, Arrival arrival, Consumer<ByteString> reply);

    default void write(WriteRequest request, Arrival arrival, Consumer<WriteReply> reply) {
        write(Writes.of(request), arrival, encoded -> reply.accept(Encodings.parse(WriteReply.parser(), encoded)));
    }

    /** For live writes that have not waited anywhere. */
    default void write(WriteRequest request, Consumer<WriteReply> reply) {
        write(request, Arrival.live(nanos()), reply);
    }

    /** The node's, for all spaces. */
    default Tickets tickets() {
        return Tickets.NONE;
    }

    /** Why callers should be hung up on, so that they go elsewhere. Ask several times a second, from any thread. */
    default Optional<String> lastingRefusal() {
        return Optional.empty();
    }

    /** Why its space serves no more. A stream that holds these ports must then end, since they never reach another. */
    default Optional<String> end() {
        return Optional.empty();
    }

    /** Takes the valid watermarks of sources, and replies once a cut has taken them into account. */
    void vouch(VouchRequest request, Reply<VouchReply> reply);

    /** The clock of arrivals. Any thread may read it. */
    long nanos();

    /** The clock of {@link Stamp}s, or 0 if this node does not know it. Any thread may read it. */
    default long stampTime() {
        return 0;
    }

    /** Says where writes wait from now on. Until then they wait nowhere, so call it before a port is bound. */
    void attach(Intake intake);

    /** Looks up a valid id, at a snapshot that covers every write acknowledged before the call. */
    void get(String id, Reply<GetReply> reply);

    /** Starts to read all that the ledger holds at one snapshot, which covers every write acknowledged so far. */
    Export export();

    /** An export that is read part by part. */
    interface Export {
        /** Asks for the next part. One without objects, keys or fences is the last. */
        void next(Reply<ExportPart> reply);

        void close();
    }

    /** Whether an attempt with this stamp may be meant for a former space of this name. */
    default boolean mayPrecedeSpace(Stamp stamp) {
        return false;
    }

    /** The snapshot that made its space, or 0 for {@code default}. */
    default long made() {
        return 0;
    }
}
