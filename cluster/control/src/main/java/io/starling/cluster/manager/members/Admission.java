package io.starling.cluster.manager.members;

import io.starling.cluster.env.Level;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;

/**
 * Keeps a cluster that has never had a second member at one node. If it grew, an old disk of that node would still be a
 * whole cluster, and would acknowledge writes that the real one never gets.
 */
public final class Admission {
    private final Configuration configuration;
    private final Roll roll;
    private final String leader;

    public Admission(Configuration configuration, Roll roll, String leader) {
        this.configuration = configuration;
        this.roll = roll;
        this.leader = leader;
    }

    /** Whether to tell the node that it can never join. Until the leader's own node has spoken, that is not known. */
    public boolean refuses(Heartbeat beat) {
        return !admits(beat) && roll.heardFrom(leader).isPresent();
    }

    /** One that has been a member shows that there was a second. */
    boolean admits(Heartbeat beat) {
        return configuration.level() < Level.SEVEN
                || !configuration.solo()
                || beat.getRestarted()
                || beat.getView() != 0
                || Configuration.name(beat.getNode()).equals(leader)
                || mayGrow();
    }

    /** The signs of a second member lapse, so the first is recorded. A second copy of the ledger ends {@code solo} for good. */
    void plan(Reconfiguration.Builder change) {
        if (configuration.level() >= Level.SEVEN && configuration.solo() && !configuration.mayGrow() && mayGrow()) {
            change.setMayGrow(true);
        }
    }

    private boolean mayGrow() {
        return configuration.mayGrow()
                || configuration.recentMembers().stream().anyMatch(this::isAnother)
                || configuration.absences().stream().anyMatch(absence -> isAnother(absence.getNode()))
                || configuration.retired().findAny().isPresent()
                || roll.heardFrom(leader)
                        .filter(own -> own.beat().getRecovered() || needsCompany(own.node()))
                        .isPresent();
    }

    private boolean isAnother(NodeRecord node) {
        return !Configuration.name(node).equals(leader);
    }

    /** A founder that lacks a role is no cluster until others have joined. */
    private boolean needsCompany(NodeRecord founder) {
        return configuration.keepers().isEmpty()
                && (!founder.getMayKeepCopies()
                        || founder.getHosts() == 0
                        || founder.getApi().isEmpty());
    }
}
