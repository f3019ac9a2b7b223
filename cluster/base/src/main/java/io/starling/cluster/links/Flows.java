package io.starling.cluster.links;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Traffic;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** One actor's flows. Only the actor may look one up, and any thread may report on one. */
public final class Flows {
    /** An actor with more unread mail than this is swamped, and what is meant for it counts as a backlog. */
    public static final int MOST_MAIL_BYTES = 4 << 20;
    /** Nodes come and go, so idle flows are forgotten at this many receivers. */
    private static final int MOST_KNOWN = 20_000;

    final Address self;
    private final Executor thread;
    private final Supplier<Actor> actor;
    private final Map<Traffic, Map<Address, Flow>> flows = new EnumMap<>(Traffic.class);
    private final Set<Address> untoldLosses = ConcurrentHashMap.newKeySet();

    public Flows(Address self, Executor thread, Supplier<Actor> actor) {
        this.self = self;
        this.thread = thread;
        this.actor = actor;
    }

    public Flow to(Address to, Traffic traffic) {
        Map<Address, Flow> known = flows.computeIfAbsent(traffic.precedence(), unused -> new HashMap<>());
        Flow flow = known.get(to);
        if (flow == null) {
            if (known.size() >= MOST_KNOWN) {
                known.values().removeIf(other -> other.backlog() == 0);
            }
            flow = new Flow(this, to, traffic.precedence(), to.node().equals(self.node()) ? MOST_MAIL_BYTES : 0);
            known.put(to, flow);
        }
        return flow;
    }

    void onRoom(Address to) {
        thread.execute(() -> actor.get().onRoom(to));
    }

    void onLoss(Address to) {
        if (untoldLosses.add(to)) {
            thread.execute(() -> {
                untoldLosses.remove(to);
                actor.get().onLoss(to);
            });
        }
    }
}
