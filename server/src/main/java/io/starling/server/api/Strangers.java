package io.starling.server.api;

import io.starling.server.api.intake.Connection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/** The connections that may not have shown a role, the oldest first. They keep no newcomer out. Any thread may call. */
final class Strangers {
    private final Set<Connection> connections = new LinkedHashSet<>();

    synchronized void add(Connection connection) {
        connections.add(connection);
        var unused = connection.closeFuture().addListener(closed -> remove(connection));
    }

    private synchronized void remove(Connection connection) {
        connections.remove(connection);
    }

    /** Returns false if all have shown one. */
    synchronized boolean endOldest() {
        for (Iterator<Connection> each = connections.iterator(); each.hasNext(); ) {
            Connection oldest = each.next();
            each.remove();
            if (oldest.isStranger()) {
                oldest.abortAfter(0);
                return true;
            }
        }
        return false;
    }
}
