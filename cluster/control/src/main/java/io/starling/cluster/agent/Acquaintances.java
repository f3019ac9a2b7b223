package io.starling.cluster.agent;

import io.starling.cluster.env.Env;
import io.starling.cluster.tickets.Herald;
import io.starling.cluster.wire.View;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Whom a node can give its word. It remembers them, so that it is heard after a restart before it has heard anybody. */
final class Acquaintances implements Herald.Audience {
    private static final int MOST_CALLERS = 16;

    private final Env env;
    private final Leadership leadership;

    /** The other ledger nodes, and this node if it is a gateway. */
    private final NamesFile file;

    /** The last few nodes that have sent this one anything and are no witnesses, oldest first. */
    private final ObjectLinkedOpenHashSet<String> callers = new ObjectLinkedOpenHashSet<>();

    private List<String> gateways = List.of();

    Acquaintances(Env env, Leadership leadership) {
        this.env = env;
        this.leadership = leadership;
        file = new NamesFile(env, "witnesses");
    }

    void onHeard(String node) {
        if (node.equals(env.self().node())
                || file.names().contains(node)
                || leadership.known().anyMatch(node::equals)) {
            return;
        }
        if (callers.addAndMoveToLast(node) && callers.size() > MOST_CALLERS) {
            callers.removeFirst();
        }
    }

    /** Only for a node with a public port. */
    void onView(View view) {
        Set<String> names = new TreeSet<>();
        view.getShardsList().forEach(shard -> names.addAll(shard.getReplicasList()));
        names.remove(env.self().node());
        if (view.getStandby().isEmpty()) {
            names.add(env.self().node());
        }
        file.save(List.copyOf(names));
        gateways = view.getGatewaysList().stream()
                .map(gateway -> gateway.getNode())
                .toList();
    }

    @Override
    public boolean isGateway() {
        return file.names().contains(env.self().node());
    }

    @Override
    public Optional<String> leader() {
        return leadership.leader();
    }

    @Override
    public Collection<String> witnesses() {
        return Stream.concat(leadership.known(), file.names().stream())
                .distinct()
                .toList();
    }

    @Override
    public Collection<String> bystanders() {
        return Stream.concat(gateways.stream(), callers.stream()).toList();
    }
}
