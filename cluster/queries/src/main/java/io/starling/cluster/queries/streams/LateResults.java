package io.starling.cluster.queries.streams;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Progress;
import io.starling.cluster.changes.ProtoBuffer;
import io.starling.cluster.memory.Share;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * What a slow subscriber has not been sent, merged query by query. It leaves in <em>laps</em>: the receipts, one result
 * for each query that has changed, and the progress. While one lap leaves, the next gathers.
 */
final class LateResults implements HeldResults.Sink {
    /** What a gateway's slow streams share. It is apart from all that the others use, so they never go short for it. */
    static final class Shared {
        private final OwedResults.Folder folder = new OwedResults.Folder();
        private final Share share;
        private long bytes;

        Shared(Share share) {
            this.share = share;
        }

        void settle() {
            share.settle(bytes);
        }
    }

    private final class Lap {
        final OwedResults results = new OwedResults(shared.folder, wantsMoves);

        ByteString receipts = ByteString.EMPTY;
        List<Progress.Builder> progress = List.of();
    }

    private final Shared shared;
    private final ProtoBuffer receipts;
    private final IntPredicate wantsMoves;
    private final ArrayDeque<Lap> sealed = new ArrayDeque<>();
    private Lap gathering;
    private long bytes;

    /** @param receipts where the stream's receipts gather */
    LateResults(Shared shared, ProtoBuffer receipts, IntPredicate wantsMoves) {
        this.shared = shared;
        this.receipts = receipts;
        this.wantsMoves = wantsMoves;
        gathering = new Lap();
    }

    boolean isEmpty() {
        return sealed.isEmpty() && gathering.results.isEmpty();
    }

    boolean hasSealed() {
        return !sealed.isEmpty();
    }

    boolean isFull() {
        return shared.bytes > shared.share.most();
    }

    @Override
    public void add(long snapshot, int number, byte[] change, int offset, int length, boolean more) {
        long bytesBefore = gathering.results.bytes();
        gathering.results.add(snapshot, number, change, offset, length, more);
        count(gathering.results.bytes() - bytesBefore);
    }

    /** What is sealed stays, since it comes before the receipt that gives the number to another query. */
    void discard(int number) {
        gathering.results.discard(number);
    }

    void seal(List<Progress.Builder> progress) {
        gathering.receipts = ByteString.copyFrom(receipts.array(), 0, receipts.size());
        gathering.progress = new ArrayList<>(progress);
        receipts.clear(0);
        gathering.results.seal();
        sealed.add(gathering);
        gathering = new Lap();
    }

    /** Those of the oldest sealed lap, the first time. */
    ByteString takeReceipts() {
        ByteString taken = sealed.getFirst().receipts;
        sealed.getFirst().receipts = ByteString.EMPTY;
        return taken;
    }

    /** Hands over about so many bytes of that lap's results. With the last of them it returns the lap's progress. */
    List<Progress.Builder> takeSome(HeldResults to, int mostBytes) {
        Lap lap = sealed.getFirst();
        while (!lap.results.isEmpty() && to.bytes() < mostBytes) {
            lap.results.takeOne(to);
        }
        if (!lap.results.isEmpty()) {
            return List.of();
        }
        count(-lap.results.bytes());
        return sealed.removeFirst().progress;
    }

    /** Gives its memory back. It is not used again. */
    void close() {
        count(-bytes);
    }

    private void count(long more) {
        bytes += more;
        shared.bytes += more;
    }
}
