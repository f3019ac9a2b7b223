package io.starling.cluster.port;

import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceList;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.FencesAtRequest;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.ForwarderList;
import io.starling.model.BadInput;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A gateway's fences. Any thread may call it, and bad input throws {@link BadInput} there. */
public interface FencePort {
    /**
     * Checks the operations on the caller's thread, and replies once, with a result for each.
     *
     * @param seen a snapshot from before they were sent, or 0 if their sender has named none
     */
    void change(List<FenceOp> ops, long seen, Consumer<List<FenceResult>> reply);

    /** The same for a sender that has named none. */
    default void change(List<FenceOp> ops, Consumer<List<FenceResult>> reply) {
        change(ops, 0, reply);
    }

    /** Gives the next fences by name, or with {@code only} just that one. */
    void list(String after, String only, Reply<Page> reply);

    /** Gives the next fences by name whose shape holds a place. */
    void listAt(FencesAtRequest request, Reply<Page> reply);

    /** The reply is empty if there is no such fence. */
    void members(String fence, Reply<Optional<Visitors>> reply);

    Events events(EventsRequest request);

    void save(Forwarder forwarder, Consumer<FenceResult> reply);

    void forwarders(Reply<ForwarderList> reply);

    record Page(FenceList fences, boolean more) {
        /** The {@code after} of the next page. */
        public String lastName() {
            return fences.getFences(fences.getFencesCount() - 1).getName();
        }
    }

    /** A fence's members, which several callers may be given. */
    interface Visitors {
        long heldBytes();

        /** What each reader of its parts takes beside those. */
        default long partBytes() {
            return 0;
        }

        /** Sorts them, which is no work for an actor or an event loop. There is at least one part. */
        Iterator<FenceMembers> parts();
    }

    /** One reader's way through a channel. It fetches only a little ahead of what is asked for. */
    interface Events {
        /** Ask once at a time. The first reply shows that the cursor is good, and later ones take 100 ms at most. */
        void next(EventsReply reply);

        void close();
    }

    /** Where the next batch goes. {@code gone} hears why, if the next events are no longer kept, or the cursor is another cluster's */
    record EventsReply(Reply<EventBatch> batch, Consumer<String> gone) {}

    /** As an {@link EventsFrame}. */
    interface EventBatch {

        /** Merges them on the caller's thread. Call it once. */
        void forEach(EventSink sink) throws IOException;

        String start();

        String cursor();

        long progress();

        boolean stale();
    }

    interface EventSink {
        /** Takes an encoded {@link FenceEvent} without its cursor, and that in ASCII, valid during the call. */
        void accept(byte[] bytes, int from, int to, byte[] cursor) throws IOException;
    }
}
