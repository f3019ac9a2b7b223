package io.starling.cluster.node;

import io.starling.cluster.agent.Agent;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Border;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Platform;
import io.starling.cluster.ledger.Ledger;
import io.starling.cluster.manager.Manager;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.queries.QueryActors;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.cluster.region.RegionHost;
import io.starling.cluster.relay.Forwarder;
import io.starling.cluster.relay.Relayed;
import io.starling.cluster.scopes.SpaceGateway;
import io.starling.cluster.sequencer.Sequencer;
import io.starling.cluster.tickets.Voice;
import io.starling.cluster.writes.WriteRouter;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A running node's ways in.
 *
 * @param ports present on a gateway
 * @param leave ends its voting just before a stop, and runs what it is given once the other voters know
 */
public record Node(AdminPort admin, Optional<Ports> ports, Consumer<Runnable> leave) {
    public static Node start(NodeSettings settings, Platform platform) {
        return start(settings, platform, Level.unstored(), () -> {
            throw new IllegalStateException("The node must be restarted to end its recovery.");
        });
    }

    /** Starts the actors that the settings call for. The agent comes last, so that no actor misses a view.
     *
     * @param restart has the actors stopped, {@link Agent#finishRecovery} run, and the node started again
     */
    public static Node start(NodeSettings settings, Platform platform, Level level, Runnable restart) {
        return start(settings, platform, level, MirrorLimits.forHeap(platform.heapBytes()), restart);
    }

    /** The same, with other limits than suit its heap. */
    public static Node start(
            NodeSettings settings, Platform platform, Level level, MirrorLimits mirrorLimits, Runnable restart) {
        var border = new Border(platform, level);
        // A role only says what the node may be given. Its disk may hold a vote or copies, which it must hand over.
        border.spawn(Address.MANAGER, env -> new Manager(env, settings));
        Sequencer sequencer = border.spawn(Address.SEQUENCER, env -> new Sequencer(env, settings));
        Relayed.spawn(border, Address.LEDGER, env -> new Ledger(env, platform.heapBytes(), settings.events()));
        if (settings.regionHosts() > 0) {
            Relayed.spawn(
                    border, Address.FIRST_HOST, env -> new RegionHost(env, settings.hosts(), platform.heapBytes()));
            border.spawn(Address.RELAY, Forwarder::new);
        }
        if (!settings.gateway()) {
            return new Node(
                    startAgent(settings, platform, border, sequencer, Optional.empty(), restart),
                    Optional.empty(),
                    sequencer::leave);
        }
        WriteRouter writes = border.spawn(Address.WRITES, WriteRouter::new);
        var queries = new QueryActors(
                border,
                QueryActors.countFor(platform.cores()),
                platform.heapBytes(),
                mirrorLimits,
                writes.spaces().accounts);
        AdminPort admin = startAgent(settings, platform, border, sequencer, Optional.of(writes.voice()), restart);

        return new Node(admin, Optional.of(new SpaceGateway(writes, queries, admin).ofDefault()), sequencer::leave);
    }

    private static AdminPort startAgent(
            NodeSettings settings,
            Platform platform,
            Border border,
            Sequencer sequencer,
            Optional<Voice> voice,
            Runnable restart) {
        return border.spawn(
                        Address.AGENT,
                        env -> new Agent(env, settings, platform, border, sequencer::log, voice, restart))
                .admin();
    }
}
