package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.RecoverRequest;
import io.starling.cluster.env.Env;
import io.starling.cluster.maps.MapKeeper;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.MapPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.rescue.Rescue;
import io.starling.cluster.wire.AdminAnswer;
import io.starling.cluster.wire.AdminCall;
import io.starling.cluster.wire.MemberMessage;
import io.starling.cluster.wire.Poll;
import io.starling.cluster.wire.View;
import io.starling.model.ClusterId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Puts admin requests to the leader, again and again until one is answered or its time is up. */
final class AdminCalls implements AdminPort {
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(400);
    private static final int TRIES = 5;
    private static final int MOST_WAITING = 1_000;

    private final Env env;
    private final Leadership leadership;
    private final CutWatch cuts;
    private final Founding founding;
    private final Rescue rescue;
    private final DrainFile drainFile;
    private final MapKeeper maps;
    private final Supplier<String> ownView;
    private final Map<Long, Reply<ClusterStatus>> waiting = new HashMap<>();
    private final Map<Long, String> refusals = new HashMap<>();
    private volatile Duty duty = Duty.SERVING;
    private volatile long cluster;
    private volatile OptionalLong onlyDefaultNanos = OptionalLong.empty();
    private volatile String complaint = "";

    /** @param ownView says what this node holds, for when no leader gives a status */
    AdminCalls(
            Env env,
            Leadership leadership,
            CutWatch cuts,
            Founding founding,
            Rescue rescue,
            DrainFile drainFile,
            MapKeeper maps,
            Supplier<String> ownView) {
        this.ownView = ownView;
        this.env = env;
        this.leadership = leadership;
        this.cuts = cuts;
        this.founding = founding;
        this.rescue = rescue;
        this.drainFile = drainFile;
        this.maps = maps;
    }

    void onPoll(Poll poll) {
        if (poll.hasOnlyDefault()) {
            onlyDefaultNanos = poll.getOnlyDefault() ? OptionalLong.of(env.nanos()) : OptionalLong.empty();
        }
    }

    @Override
    public boolean hasOnlyDefault() {
        OptionalLong told = onlyDefaultNanos;
        return told.isPresent() && env.nanos() - told.getAsLong() < SpacePort.TRUST_NANOS;
    }

    @Override
    public void status(Reply<ClusterStatus> reply) {
        env.execute(() -> start(AdminCall.newBuilder(), reply));
    }

    @Override
    public void drain(DrainRequest request, Reply<ClusterStatus> reply) {
        Runnable call = () -> start(AdminCall.newBuilder().setDrain(request).setIncarnation(env.incarnation()), reply);
        boolean isOwnStop =
                request.getBrief() && request.getNode().equals(env.self().node());
        env.execute(isOwnStop ? () -> drainFile.onStop(call) : call);
    }

    @Override
    public void upgrade(int level, Reply<ClusterStatus> reply) {
        env.execute(() -> start(AdminCall.newBuilder().setUpgrade(level), reply));
    }

    @Override
    public void init(InitRequest request, Reply<InitReply> reply) {
        List<Long> replaced =
                request.getReplaceList().stream().map(ClusterId::parse).toList();
        env.execute(() -> founding.init(replaced, reply));
    }

    @Override
    public void recover(RecoverRequest request, Reply<RecoverReply> reply) {
        long named = ClusterId.parse(request.getClusterId());
        env.execute(() -> rescue.recover(request.getConfirm(), named, reply));
    }

    @Override
    public Optional<String> awaitedInit() {
        return founding.awaited();
    }

    @Override
    public Optional<String> awaitedMajority() {
        return cuts.awaited();
    }

    @Override
    public MapPort maps(int space) {
        return maps.of(space);
    }

    @Override
    public void followSpaces(IntPredicate isDeleted) {
        maps.followSpaces(isDeleted);
    }

    @Override
    public Duty duty() {
        return duty;
    }

    @Override
    public long cluster() {
        return cluster;
    }

    @Override
    public int process() {
        return (int) env.incarnation();
    }

    @Override
    public void complain(String words) {
        complaint = words;
    }

    String complaint() {
        return complaint;
    }

    void onView(View view) {
        cluster = view.getCluster();
        duty = new Duty(view.getDraining(), view.getGatewayApisList());
    }

    void onAnswer(AdminAnswer answer) {
        if (!answer.getRefusal().isEmpty() && waiting.containsKey(answer.getId())) {
            refusals.put(answer.getId(), answer.getRefusal()); // A new leader soon has its majority, so it asks again.
            return;
        }
        refusals.remove(answer.getId());
        Reply<ClusterStatus> reply = waiting.remove(answer.getId());
        if (reply == null) {
            return;
        }
        try {
            reply.done(ClusterStatus.parseFrom(answer.getStatus()));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The leader sent a broken status", e);
        }
    }

    private void start(AdminCall.Builder call, Reply<ClusterStatus> reply) {
        if (waiting.size() >= MOST_WAITING) {
            reply.unavailable(MOST_WAITING + " admin requests are waiting already. Try again in a moment.");
            return;
        }
        call.setId(env.random().nextLong());
        waiting.put(call.getId(), reply);
        ask(call.build(), TRIES);
    }

    private String whyUnanswered(@Nullable String refusal) {
        Optional<String> awaited = founding.awaited();
        if (!rescue.describe().isEmpty()) {
            return rescue.describe();
        } else if (awaited.isEmpty() || refusal != null) {
            return Objects.requireNonNullElseGet(refusal, leadership::describe) + " " + ownView.get();
        }
        List<String> silent = leadership.silent();
        return (silent.isEmpty() ? "" : "There is no answer from " + String.join(", ", silent) + ". ") + awaited.get();
    }

    private void ask(AdminCall call, int triesLeft) {
        Reply<ClusterStatus> reply = waiting.get(call.getId());
        if (reply == null) {
            return;
        }
        if (triesLeft == 0) {
            waiting.remove(call.getId());
            reply.unavailable(whyUnanswered(refusals.remove(call.getId())));
            return;
        }
        leadership.send(MemberMessage.newBuilder().setCall(call));
        env.schedule(RETRY_NANOS, () -> ask(call, triesLeft - 1));
    }
}
