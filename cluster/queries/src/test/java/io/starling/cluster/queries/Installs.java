package io.starling.cluster.queries;

import io.starling.cluster.parts.Install;
import io.starling.cluster.parts.SessionBuffer;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads and rewrites the packed installs in a message. */
public final class Installs {
    /** An install, and its length on the wire. */
    public record Seen(Install install, int bytes) {}

    private Installs() {}

    public static List<Seen> in(Envelope message) {
        byte[] bytes = message.getRegion().getOrders().getInstalls().toByteArray();
        List<Seen> all = new ArrayList<>();
        for (int at = 0; at < bytes.length; at += all.get(all.size() - 1).bytes) {
            Install install = new Install();
            all.add(new Seen(install, install.read(bytes, at) - at));
        }
        return all;
    }

    public static Envelope rewritten(Envelope message, Consumer<Install> edit) {
        byte[] bytes = message.getRegion().getOrders().getInstalls().toByteArray();
        SessionBuffer buffer = new SessionBuffer();
        for (Seen seen : in(message)) {
            edit.accept(seen.install);
            seen.install.write(buffer, seen.install.query(bytes), seen.install.polygons(bytes));
        }
        Envelope.Builder changed = message.toBuilder();
        changed.getRegionBuilder().getOrdersBuilder().setInstalls(buffer.take());
        return changed.build();
    }
}
