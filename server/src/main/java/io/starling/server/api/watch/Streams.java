package io.starling.server.api.watch;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's HTTP streams. New ones start a few at a time, at the pace at which the gateway answers them, so that the
 * thousands that come when another node fails do not hold up its other callers. Any thread may call.
 */
public final class Streams {
    /** A start takes a cut or two, so this lets in some thousands a second. */
    private static final int MOST_STARTING = 128;

    final Posts posts = new Posts();

    private final Map<String, WatchStream> byId = new ConcurrentHashMap<>();
    private final Set<WatchStream> waiting = new LinkedHashSet<>();
    private final Set<WatchStream> starting = new HashSet<>();

    @Nullable
    public WatchStream find(String id) {
        return byId.get(id);
    }

    public synchronized void add(WatchStream stream) {
        byId.put(stream.id, stream);
        waiting.add(stream);
        startMore();
    }

    /** The gateway has said something to it. */
    synchronized void onStarted(WatchStream stream) {
        starting.remove(stream);
        startMore();
    }

    public synchronized void remove(WatchStream stream) {
        byId.remove(stream.id);
        waiting.remove(stream);
        onStarted(stream);
    }

    private void startMore() {
        for (Iterator<WatchStream> next = waiting.iterator(); next.hasNext() && starting.size() < MOST_STARTING; ) {
            WatchStream stream = next.next();
            next.remove();
            starting.add(stream);
            stream.startSoon();
        }
    }
}
