package io.starling.cluster.queries;

import io.starling.api.v1.ListedWatch;
import io.starling.api.v1.WatchList;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Sidework;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.port.Reply;
import io.starling.cluster.queries.streams.Mailbox;
import io.starling.cluster.queries.streams.Streams;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.View;
import io.starling.cluster.wire.WatchPoll;
import io.starling.cluster.wire.WatchPollAnswer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Lists and ends the standing queries of all gateways. Only a gateway's first actor asks, and every actor answers. */
public final class WatchPolls {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each poll has every gateway look at all the space's queries. */
    private static final int MOST_OPEN = 8;

    private static final class Poll {
        /** The gateways that still owe an answer, and how many of their actors have given one. */
        final Map<String, Integer> owing = new TreeMap<>();

        final WatchList.Builder list = WatchList.newBuilder();
        final int limit;
        final Consumer<Poll> onOutcome;
        boolean ended;

        Poll(int limit, Consumer<Poll> onOutcome) {
            this.limit = limit;
            this.onOutcome = onOutcome;
        }
    }

    private final Env env;
    private final Mailbox mailbox;
    private final Timeline timeline;
    private final Streams streams;
    private final Sidework sidework;
    private final int actors;
    private final Map<Long, Poll> open = new HashMap<>();
    private List<Peer> gateways = List.of();
    private long calls;

    WatchPolls(Env env, Mailbox mailbox, Timeline timeline, Streams streams, Sidework sidework, int actors) {
        this.env = env;
        this.mailbox = mailbox;
        this.timeline = timeline;
        this.streams = streams;
        this.sidework = sidework;
        this.actors = actors;
        calls = env.incarnation();
    }

    /** Any thread may call this and {@link #end}. */
    public void list(int space, int limit, Reply<WatchList> reply) {
        start(
                WatchPoll.newBuilder().setSpace(space).setList(limit),
                reply,
                poll -> reply.done(
                        poll.list.addAllUnanswered(poll.owing.keySet()).build()));
    }

    public void end(int space, String id, Reply<Boolean> reply) {
        start(WatchPoll.newBuilder().setSpace(space).setEnd(id), reply, poll -> {
            if (poll.ended || poll.owing.isEmpty()) {
                reply.done(poll.ended);
            } else {
                reply.unavailable("The watch may be on " + String.join(" or ", poll.owing.keySet())
                        + ", which did not answer. Try again.");
            }
        });
    }

    void onView(View view) {
        gateways = view.getGatewaysList();
    }

    void onPoll(Address from, WatchPoll poll) {
        var answer = WatchPollAnswer.newBuilder().setCall(poll.getCall()).setActors(actors);
        if (poll.hasEnd()) {
            answer(from, answer.setEnded(streams.roll.end(poll.getSpace(), poll.getEnd())));
        } else {
            streams.roll.list(poll.getSpace(), poll.getList(), sidework, list -> answer(from, answer.setList(list)));
        }
    }

    private void answer(Address to, WatchPollAnswer.Builder answer) {
        env.send(to, Envelope.newBuilder().setWatchPollAnswer(answer).build(), Traffic.LIVE);
    }

    void onAnswer(String node, WatchPollAnswer answer) {
        Poll poll = open.get(answer.getCall());
        if (poll == null || !poll.owing.containsKey(node)) {
            return;
        }
        if (poll.owing.merge(node, 1, Integer::sum) >= answer.getActors()) {
            poll.owing.remove(node);
        }
        poll.ended |= answer.getEnded();
        List<ListedWatch> dearest = Stream.concat(
                        poll.list.getWatchesList().stream(), answer.getList().getWatchesList().stream())
                .sorted(Comparator.comparingDouble(ListedWatch::getCores)
                        .reversed()
                        .thenComparing(ListedWatch::getId))
                .limit(poll.limit)
                .toList();
        poll.list
                .clearWatches()
                .addAllWatches(dearest)
                .setTotal(poll.list.getTotal() + answer.getList().getTotal());
        if (poll.ended || poll.owing.isEmpty()) {
            finish(answer.getCall());
        }
    }

    private void start(WatchPoll.Builder task, Reply<?> reply, Consumer<Poll> onOutcome) {
        mailbox.post(() -> {
            Optional<String> refusal = open.size() < MOST_OPEN
                    ? timeline.lease.refusal(env.nanos())
                    : Optional.of(
                            "The node has " + MOST_OPEN + " such calls under way, which is its limit. Try again.");
            refusal.ifPresentOrElse(reply::unavailable, () -> send(task, new Poll(task.getList(), onOutcome)));
        });
    }

    private void send(WatchPoll.Builder task, Poll poll) {
        long call = ++calls;
        open.put(call, poll);
        poll.owing.put(env.self().node(), 0);
        gateways.forEach(gateway -> poll.owing.put(gateway.getNode(), 0));
        Envelope message =
                Envelope.newBuilder().setWatchPoll(task.setCall(call)).build();
        poll.owing.keySet().forEach(node -> env.send(new Address(node, Address.QUERIES), message));
        env.schedule(PATIENCE_NANOS, () -> finish(call));
    }

    private void finish(long call) {
        Poll poll = open.remove(call);
        if (poll != null) {
            poll.onOutcome.accept(poll);
        }
    }
}
