package io.starling.cluster.port;

import com.google.protobuf.ByteString;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.MapList;
import io.starling.model.BadInput;
import io.starling.roads.RoadMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The road maps of one space. Any thread may call it, with valid names. A change whose {@code seen} is not 0 is
 * {@linkplain Reply#outdated outdated} if the name has changed after that version, or the space was made after it.
 */
public interface MapPort {
    /** The same port for a space that may have had forerunners of its name, before the snapshot {@code made}. */
    MapPort named(String space, long made);

    /** The same port for one request, of whose copies only the first changes anything. Its id may be empty. */
    MapPort forRequest(String id);

    /** Begins a put. The reply comes once the nodes have the map and all gateways go by it, or sooner if that fails. */
    Upload put(String name, long seen, Reply<MapInfo> reply, Consumer<String> onInvalid);

    void list(Reply<MapList> reply);

    /** By name, as the node last knew them. That is current for a read whose barrier has passed. */
    List<MapInfo> known();

    /** Replies likewise, with whether there was such a map. */
    void delete(String name, long seen, Reply<Boolean> reply);

    /** Empty while the node cannot tell, or has yet to fetch it. Throws {@link BadInput} if there is no such map. */
    Optional<RoadMap> find(String name);

    /** For a map that was not found: false if this node cannot take it, or no node has it. */
    boolean isComing(String name);

    /** Whether the name stands for the map with this hash. That is certain for a read whose barrier has passed. */
    boolean standsFor(String name, long hash);

    /** A map's file on its way in. */
    interface Upload {
        /** Runs the task, on some thread, when it is ready for more. */
        void add(ByteString piece, Runnable then);

        /** The file is whole. */
        void end();

        /** Follows in any case, when the caller has its reply or has gone. */
        void close();
    }
}
