package io.starling.cluster.queries.oneshots;

import io.starling.api.ChangeReader;
import io.starling.cluster.port.Answers;
import io.starling.cluster.queries.plans.Plan;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.timeline.Reported;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One query of a batch. It stands until the batch ends and keeps its changes, so it has its result at many snapshots. */
final class BatchQuery extends Plan {
    final Request request;

    private final Batch batch;
    private final List<AnswerParts.Piece> changes = new ArrayList<>(1);
    private final List<Reported> tying = new ArrayList<>(1);
    private final List<Span> spans = new ArrayList<>(1);

    /** A time for which it was live, and how many changes it had by the end. */
    private record Span(long from, long through, List<Reported> hosts, int changes) {
        /** The latest snapshot up to this one at which it may be exact, or 0. It is exact if that is the same. */
        long latestBy(long snapshot) {
            long latest = Math.min(snapshot, through);
            for (Reported host : hosts) {
                latest = host.before(latest + 1);
            }
            return snapshot < from ? 0 : Math.max(from, latest);
        }
    }

    BatchQuery(Batch batch, int number, Request request) {
        super(batch, number, request, false);
        this.batch = batch;
        this.request = request;
    }

    /** As {@link Span#latestBy}. */
    long latestBy(long snapshot) {
        long latest = 0;
        for (Span span : spans) {
            latest = Math.max(latest, span.latestBy(snapshot));
        }
        return latest;
    }

    /** It is exact at the snapshot. */
    Answers answer(long snapshot, Verdicts verdicts) {
        int to = Math.min(changes.size(), Objects.requireNonNull(spanAt(snapshot)).changes);
        while (changes.get(to - 1).snapshot() > snapshot) {
            to--;
        }
        int from = to - 1;
        while (!request.search().counts() && !isReset(changes.get(from))) {
            from--;
        }
        return AnswerParts.of(new ArrayList<>(changes.subList(from, to)), this, request.search(), snapshot, verdicts);
    }

    void drop() {
        changes.clear();
    }

    void add(long snapshot, byte[] change, int offset, int length) {
        if (length > 0) {
            changes.add(new AnswerParts.Piece(Arrays.copyOfRange(change, offset, offset + length), snapshot));
            batch.hold(length);
        }
    }

    @Override
    protected boolean isAwaited() {
        return true;
    }

    @Override
    protected String name() {
        return "";
    }

    @Override
    protected void onCatchingUp(long snapshot, byte[] change, int offset, int length, boolean more) {
        add(snapshot, change, offset, length);
    }

    @Override
    protected void onTied(Reported host, long snapshot) {
        tying.add(host);
    }

    @Override
    protected void onLive(long snapshot) {
        if (spans.isEmpty()) {
            batch.onFirstResult();
        }
        spans.add(new Span(snapshot, Long.MAX_VALUE, List.copyOf(tying), Integer.MAX_VALUE));
        tying.clear();
    }

    @Override
    protected void onUntied(Reported host) {
        endSpan(0);
    }

    @Override
    protected void onInterrupted(long exact) {
        endSpan(exact);
    }

    @Override
    protected void onLeftBehind() {
        batch.leftBehind.add(this);
    }

    @Override
    protected void onResting(String reason) {
        batch.onResting(reason);
    }

    private void endSpan(long through) {
        Span last = spans.get(spans.size() - 1);
        spans.set(spans.size() - 1, new Span(last.from, through, last.hosts, changes.size()));
    }

    private @Nullable Span spanAt(long snapshot) {
        for (Span span : spans) {
            if (span.latestBy(snapshot) == snapshot) {
                return span;
            }
        }
        return null;
    }

    private static boolean isReset(AnswerParts.Piece piece) {
        return ChangeReader.isReset(piece.change(), 0, piece.change().length);
    }
}
