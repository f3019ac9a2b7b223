package io.starling.cluster.sequencer;

import com.google.protobuf.ByteString;
import io.starling.cluster.consensus.Lead;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.tickets.Speakers;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Rehearse;
import io.starling.cluster.wire.StateEntry;
import java.util.List;

/** A cutter for a rehearsal. It has a copy of the state, and commits to that alone. */
public final class Understudy implements Actor, Lead {
    private final Env env;
    private final ClusterState state;
    private final List<String> voters;
    private final Cutter cutter;

    /** Nothing that it sends through this {@code Env} may reach a real actor. */
    public Understudy(Env env, Rehearse script) {
        this.env = env;
        state = ClusterState.of(script.getState());
        voters = script.getVotersList();
        cutter = new Cutter(
                env, state, this, new Pulses(env, this::voters), new Speakers(env.nanos()), new CutMeters(env), "");
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.hasCuts()) {
            cutter.onMessage(from, message.getCuts());
        } else {
            cutter.onAdvice(message.getLeader());
        }
    }

    @Override
    public void onIdle() {
        cutter.advance();
    }

    @Override
    public void propose(ByteString bytes) {
        StateEntry entry = Sequencer.parse(StateEntry.parser(), bytes);
        env.execute(() -> {
            if (state.apply(entry)) {
                cutter.onApplied(entry);
            }
        });
    }

    @Override
    public List<String> voters() {
        return voters;
    }

    @Override
    public List<String> laggingVoters() {
        return List.of();
    }

    @Override
    public void steerTo(List<String> wanted) {}

    @Override
    public void handOver(String toNode) {}

    @Override
    public void introduceTo(String node) {}
}
