package io.starling.cluster.agent;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.MemberMessage;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Stands in for the agent of a node that may not touch its folder yet, and looks for a member of its cluster that runs.
 * It only reads the disk.
 */
public final class Lookout implements Actor {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final long cluster;

    private volatile boolean found;

    /** @param nodes whom to ask, besides the voters that the agent remembered */
    public Lookout(Env env, Collection<String> nodes) {
        cluster = ClusterIdFile.read(env.disk());
        Set<String> asked = new TreeSet<>(nodes);
        asked.addAll(VotersFile.read(env.disk()));
        asked.remove(env.self().node());
        Envelope seek = Envelope.newBuilder()
                .setCluster(cluster)
                .setMember(MemberMessage.newBuilder().setSeek(true))
                .build();
        env.repeat(PERIOD_NANOS, () -> asked.forEach(node -> env.send(new Address(node, Address.AGENT), seek)));
    }

    /** Whether the node has ever been a member. Any thread may ask. */
    public boolean hasCluster() {
        return cluster != 0;
    }

    /** Whether a member that runs has answered or called. Any thread may ask. */
    public boolean hasFoundMember() {
        return found;
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        // Another lookout seeks too, and sends nothing else.
        if (hasCluster()
                && message.getCluster() == cluster
                && !message.getMember().hasSeek()) {
            found = true;
        }
    }
}
