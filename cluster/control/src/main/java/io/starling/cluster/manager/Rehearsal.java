package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.sequencer.Understudy;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.CutMessage;
import io.starling.cluster.wire.CutNotice;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.Holdings;
import io.starling.cluster.wire.LeaderMessage;
import io.starling.cluster.wire.MemberMessage;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Poll;
import io.starling.cluster.wire.Rehearse;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Takes a voter once through the first cuts of a leader, among members that it plays itself. The JVM needs as long to
 * load and link that code as an election takes, and after a real one all results would wait for that.
 *
 * <p>No message leaves it, no timer runs, and its manager gets no news, so it decides nothing.
 */
final class Rehearsal extends ForwardingEnv {
    private static final int ROUNDS = 3;
    private static final long ROUND_NANOS = MILLISECONDS.toNanos(200);

    private final NodeSettings settings;
    private final Configuration configuration;
    private final RandomGenerator random = new SplittableRandom(0);
    private final Queue<Runnable> mail = new ArrayDeque<>();
    private final Understudy cutter;
    private @Nullable Term term;
    private long nanos;
    private long snapshot;

    private Rehearsal(Env env, NodeSettings settings, Rehearse script) {
        super(env);
        this.settings = settings;
        configuration = ClusterState.of(script.getState()).configuration();
        cutter = new Understudy(this, script);
    }

    /** Returns the last snapshot that a gateway would have heard of, or 0. */
    static long run(Env env, NodeSettings settings, Rehearse script) {
        var rehearsal = new Rehearsal(env, settings, script);
        for (int round = 0; round < ROUNDS; round++) {
            rehearsal.playRound();
        }
        return rehearsal.snapshot;
    }

    private void playRound() {
        cutter.onIdle();
        while (!mail.isEmpty()) {
            for (int left = mail.size(); left > 0; left--) {
                mail.remove().run();
            }
            cutter.onIdle();
            if (term != null) {
                term.onIdle();
            }
        }
        nanos += ROUND_NANOS;
    }

    private void deliver(Address to, Envelope message) {
        LeaderMessage leader = message.getLeader();
        NodeRecord member = configuration.member(to.node());
        if (leader.hasElected()) {
            term = new Term(
                    this, this::runAside, settings, leader.getTerm(), leader.getElected(), new ClusterMeters(meters()));
        } else if (leader.hasAdvice()) {
            cutter.onMessage(self(), message);
        } else if (member != null && term != null && message.getMember().hasPoll()) {
            term.onMember(to.node(), answer(member, message.getMember().getPoll()));
        } else if (member != null && message.hasCuts()) {
            cutter.onMessage(to, answer(member, message.getCuts()));
        }
    }

    private void runAside(Runnable job, Runnable then) {
        job.run();
        execute(then);
    }

    private MemberMessage answer(NodeRecord member, Poll poll) {
        return MemberMessage.newBuilder()
                .setHeartbeat(Heartbeat.newBuilder()
                        .setNode(member)
                        .setTerm(poll.getTerm())
                        .setPolledNanos(poll.getSentNanos())
                        .setWallMicros(wallMicros())
                        .setTime(wallMicros()))
                .build();
    }

    private Envelope answer(NodeRecord member, CutMessage cut) {
        CutMessage.Builder answer =
                cut.toBuilder().setIncarnation(member.getPeer().getIncarnation());
        CutNotice notice = cut.getNotice();
        if (cut.hasNotice()) {
            snapshot = notice.getSnapshot();
            answer.setBeat(Beat.newBuilder()
                    .setHeard(snapshot)
                    .setWriter(notice.getWriter().getId())
                    .setSent(notice.getWriter().getLength() + 1));
        } else {
            answer.setHoldings(Holdings.getDefaultInstance());
        }
        return Envelope.newBuilder().setCuts(answer).build();
    }

    @Override
    public void send(Address to, Envelope message, Traffic traffic) {
        execute(() -> deliver(to, message));
    }

    @Override
    public void execute(Runnable task) {
        mail.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {}

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Meters meters() {
        return new NoMeters();
    }
}
