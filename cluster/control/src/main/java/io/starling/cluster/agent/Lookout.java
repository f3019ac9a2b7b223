package io.starling.cluster.agent;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Level;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.KnownVoters;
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

    private final Level level;
    private final long cluster;
    private final Set<String> asked = new TreeSet<>();
    private final Set<String> heard = new TreeSet<>();

    private volatile boolean found;
    private volatile boolean foundLevel;
    private volatile Census census;

    /** The newest voters that any of the nodes that were heard knows of. Those include this one. */
    public record Census(KnownVoters voters, Set<String> heard) {}

    /**
     * Fails if the folder is of another cluster than the one that is meant.
     *
     * @param nodes whom to ask, besides the voters that the agent remembered
     * @param named the id that the operator has given, or 0
     */
    public Lookout(Env env, Collection<String> nodes, KnownVoters voters, long named) {
        cluster = new Affiliation(env.disk(), env.notes(), named).stored();
        level = env.level();
        asked.addAll(nodes);
        asked.addAll(NamesFile.read(env.disk(), NamesFile.VOTERS));
        asked.addAll(voters.getNamesList());
        heard.add(env.self().node());
        census = new Census(voters, Set.copyOf(heard));
        env.repeat(PERIOD_NANOS, () -> seek(env));
    }

    /** Whether the node with this agent's folder has ever been a member. */
    public static boolean hasCluster(Disk disk) {
        return Affiliation.storedOn(disk) != 0;
    }

    /** Any thread may ask. */
    public Census census() {
        return census;
    }

    /** Whether the node has ever been a member. Any thread may ask. */
    public boolean hasCluster() {
        return cluster != 0;
    }

    /** Whether a member has answered or called, other than at an outdated level. Any thread may ask. */
    public boolean hasFoundMember() {
        return found;
    }

    /** Whether one has done so at a level that is not outdated. Any thread may ask. */
    public boolean hasFoundLevel() {
        return foundLevel;
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        // Another lookout seeks too, and sends nothing else.
        if (hasCluster()
                && message.getCluster() == cluster
                && !message.getMember().hasSeek()) {
            foundLevel |= !level.isOutdated(message.getLevel());
            found |= foundLevel || message.getLevel() == 0;
        }
        KnownVoters newest = census.voters();
        if (message.getCluster() == cluster && message.getMember().hasSeek()) {
            // A node that stopped before the others has missed who took its place.
            KnownVoters theirs = message.getMember().getKnownVoters();
            newest = theirs.getIndex() > newest.getIndex() ? theirs : newest;
            asked.add(from.node());
            asked.addAll(newest.getNamesList());
        }
        heard.add(from.node());
        census = new Census(newest, Set.copyOf(heard));
    }

    private void seek(Env env) {
        Envelope seek = Envelope.newBuilder()
                .setCluster(cluster)
                .setMember(MemberMessage.newBuilder().setSeek(true).setKnownVoters(census.voters()))
                .build();
        asked.stream()
                .filter(node -> !node.equals(env.self().node()))
                .forEach(node -> env.send(new Address(node, Address.AGENT), seek));
    }
}
