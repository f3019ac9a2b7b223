package io.starling.cluster.manager;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.KeepAlives;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LeaderMessage;
import org.jspecify.annotations.Nullable;

/** The actor that runs the cluster while its node leads, and else sleeps. */
public final class Manager implements Actor {
    private final Env env;
    private final NodeSettings settings;
    private final ClusterMeters meters;

    private @Nullable Term term;
    private Env.@Nullable Lane planner;

    public Manager(Env env, NodeSettings settings) {
        this.env = env;
        this.settings = settings;
        meters = new ClusterMeters(env.meters());
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.getLeader().hasRehearse()) {
            Rehearsal.run(env, settings, message.getLeader().getRehearse());
        } else if (message.hasLeader()) {
            onSequencer(message.getLeader());
        } else if (message.hasKeepAlive()) {
            KeepAlives.send(env, from);
        } else if (term != null && message.hasMember()) {
            term.onMember(from.node(), message.getMember());
        }
    }

    @Override
    public void onIdle() {
        if (term != null) {
            term.onIdle();
        }
    }

    private void onSequencer(LeaderMessage message) {
        if (message.hasNews() && term != null) {
            term.onNews(message.getNews());
            return;
        }
        if (term != null) {
            term.stop();
            planner().submit(meters::clear, () -> {}); // After a turn that is under way.
        }
        if (message.getElected().getConfiguration().getCluster() != 0) {
            // An outdated cluster migrates here: the term's first change commits this level, before it admits any
            // process.
            env.level().raiseTo(env.level().onward());
        }
        term = message.hasElected()
                ? new Term(env, planner(), settings, message.getTerm(), message.getElected(), meters)
                : null;
    }

    private Env.Lane planner() {
        planner = planner == null ? env.newAside("planner") : planner;
        return planner;
    }
}
