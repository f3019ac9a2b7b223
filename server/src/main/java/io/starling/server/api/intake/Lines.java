package io.starling.server.api.intake;

import java.util.HashMap;
import java.util.Map;

/**
 * A {@link Line} for each network that callers come from. The networks share the time evenly, so a flood from one holds up
 * mostly its own. Only its loop may call.
 */
final class Lines {
    private final Line ofNetworks = new Line();
    private final Map<String, Line> byNetwork = new HashMap<>();
    private int size;

    void add(String network, int bytes, Runnable work) {
        Line own = byNetwork.computeIfAbsent(network, unused -> new Line());
        boolean first = own.isEmpty();
        own.add(bytes, work);
        size++;
        if (first) {
            queueUp(network, own);
        }
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return ofNetworks.isEmpty();
    }

    /** It must be run before anything else is added or removed. */
    Runnable remove() {
        return ofNetworks.remove();
    }

    private void queueUp(String network, Line own) {
        ofNetworks.add(own.nextBytes(), () -> {
            Runnable work = own.remove();
            size--;
            if (own.isEmpty()) {
                byNetwork.remove(network);
            } else {
                queueUp(network, own);
            }
            work.run();
        });
    }
}
