package io.starling.cluster.port;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Query;
import io.starling.api.v1.WatchList;
import io.starling.api.v1.WatchRequest;
import io.starling.model.BadInput;
import java.util.List;
import java.util.Optional;

/** A gateway's way to the regions. */
public interface QueryPort {
    /** Throws {@link BadInput} if a valid query names a map that there is not. So does {@link #query}. */
    default void check(Query query) {}

    /** Answers a valid query once. */
    void query(Query query, Reply<Answers> reply);

    /** Answers one or more valid queries at one snapshot, in their order. */
    void queryAll(List<Query> queries, Reply<List<Answers>> reply);

    Stream open(Subscriber subscriber);

    /** The space's dearest standing queries, from all gateways. */
    void listWatches(int limit, Reply<WatchList> reply);

    /** Replies whether there was a standing query with this id. */
    void endWatch(String id, Reply<Boolean> reply);

    /** Empty while the node is ready. Any thread may ask. */
    Optional<Unready> unready();

    /** One subscriber's standing queries. */
    interface Stream {
        /** Checks the operations on the caller's thread. A bad watch gets a receipt with an error. */
        void submit(WatchRequest request);

        /** Drops all its queries. */
        void close();
    }

    /** The far end of a stream. It is called on the gateway's thread, so it must not block or work for long. */
    interface Subscriber {
        /** For a frame that calls nothing fresh. */
        long NO_DEADLINE = Long.MAX_VALUE;

        /** Takes an encoded {@code WatchFrame}, whose bytes the gateway overwrites after the call. */
        void frame(ByteString frame);

        /** The same for one that turns stale at this time, by {@link WritePort#nanos}. If it leaves later, it must say so. */
        default void frame(ByteString frame, long deadlineNanos) {
            frame(frame);
        }

        /** The bytes of frames that have not left yet. While they are many, changes merge instead of queueing. */
        long backlogBytes();

        /** Grows as it reads, if its backlog does not tell of that. */
        default long takenBytes() {
            return 0;
        }

        /**
         * Counts operations or results that wait in the gateway against the callers' memory, or gives it back if negative. Any thread
         * may call it. Returns whether they fit; they are counted either way.
         */
        default boolean hold(long bytes) {
            return true;
        }

        /** Whether it may be told the ids of other callers' late writes. */
        default boolean isShownIds() {
            return false;
        }

        /** The name that it has given itself, if any. */
        default String client() {
            return "";
        }

        /** The gateway has closed the stream, and the subscriber should go to another. */
        void ended(String reason);
    }
}
