package io.starling.cluster.sources;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.CutNotice;
import io.starling.cluster.wire.SourceWord;
import java.util.ArrayDeque;
import java.util.function.IntPredicate;

/**
 * A gateway's side of the sources. It passes their words to the cutter, and answers each only once a cut has taken it into
 * account. So a sender hears nothing from a gateway that cannot pass its words on, and turns to another.
 */
public final class SourceDesk {
    private static final long PATIENCE_NANOS = SECONDS.toNanos(1);
    private static final int MOST_WAITING_BYTES = 1 << 20;
    private static final int WORD_OVERHEAD_BYTES = 200;

    private final Env env;
    private final Lease lease;
    private final Runnable wantCut;
    private final IntPredicate isDeletedSpace;
    private final Timer timer;
    private final WatermarkTimes times = new WatermarkTimes();
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private long waitingBytes;
    private long numbered;

    private record Waiting(SourceWord word, long untilNanos, Reply<VouchReply> reply) {
        int bytes() {
            return WORD_OVERHEAD_BYTES + word.getSerializedSize();
        }
    }

    private record Regardless(Runnable then) implements Reply<VouchReply> {
        @Override
        public void done(VouchReply unused) {
            then.run();
        }

        @Override
        public void unavailable(String reason) {
            then.run();
        }
    }

    /** {@code wantCut} runs on the actor's thread, and must bring about a beat and a cut. */
    public SourceDesk(Env env, Lease lease, Runnable wantCut, IntPredicate isDeletedSpace) {
        this.isDeletedSpace = isDeletedSpace;
        this.env = env;
        this.lease = lease;
        this.wantCut = wantCut;
        timer = new Timer(env, this::giveUpOverdue);
    }

    /** Takes a valid request, on any thread. */
    public void vouch(VouchRequest request, Reply<VouchReply> reply) {
        lease.refusal(env.nanos())
                .ifPresentOrElse(
                        reply::unavailable,
                        () -> env.execute(() -> add(SourceWord.newBuilder().setNamed(request), reply)));
    }

    /** Takes the word of a sender without a name, on any thread. It may come with each request, so repeats are dropped. */
    public void sayBehind(int space, boolean behind) {
        env.execute(() -> addOnce(SourceWord.newBuilder().setSpace(space).setBehind(behind)));
    }

    /** Says that such a sender is behind, and runs {@code then} once that is passed on or given up. */
    public void sayBehindAndWait(int space, Runnable then) {
        env.execute(() -> add(SourceWord.newBuilder().setSpace(space).setBehind(true), new Regardless(then)));
    }

    public void describe(Beat.Builder beat) {
        for (Waiting each : waiting) {
            beat.addSourceWords(each.word);
        }
    }

    /** Returns the cut with its watermark, if there are sources. */
    public Cut onNotice(CutNotice notice, Cut cut) {
        if (notice.getSources().getAnswersCount() > 0) {
            for (int left = waiting.size(); left > 0; left--) {
                Waiting each = waiting.removeFirst();
                if (notice.getSources().containsAnswers(each.word.getNumber())) {
                    waitingBytes -= each.bytes();
                    each.reply.done(notice.getSources().getAnswersOrThrow(each.word.getNumber()));
                } else {
                    waiting.addLast(each);
                }
            }
        }
        for (int space : notice.getSources().getWatermarksMap().keySet()) {
            if (isDeletedSpace.test(space)) {
                addOnce(SourceWord.newBuilder().setSpace(space).setDeleted(true));
            }
        }
        return times.addTo(cut, notice, env.nanos());
    }

    private void addOnce(SourceWord.Builder word) {
        if (waiting.stream()
                .noneMatch(each -> each.word.getSpace() == word.getSpace()
                        && each.word.getOfCase() == word.getOfCase()
                        && each.word.getBehind() == word.getBehind())) {
            add(word, new Regardless(() -> {}));
        }
    }

    private void add(SourceWord.Builder word, Reply<VouchReply> reply) {
        if (waitingBytes > MOST_WAITING_BYTES) {
            reply.unavailable("Too many watermarks wait at this node. Send fewer, or try another node.");
            return;
        }
        var added = new Waiting(word.setNumber(++numbered).build(), env.nanos() + PATIENCE_NANOS, reply);
        waiting.addLast(added);
        waitingBytes += added.bytes();
        timer.setBy(added.untilNanos);
        wantCut.run();
    }

    private void giveUpOverdue() {
        while (!waiting.isEmpty() && waiting.getFirst().untilNanos - env.nanos() <= 0) {
            Waiting overdue = waiting.removeFirst();
            waitingBytes -= overdue.bytes();
            overdue.reply.unavailable("The node has had no answer from its cluster's leader. Try another node.");
        }
        if (!waiting.isEmpty()) {
            timer.setAt(waiting.getFirst().untilNanos);
        }
    }
}
