package io.starling.cluster.queries.streams;

import com.google.protobuf.ByteString;
import io.starling.api.ChangeBuffer;
import io.starling.api.v1.Progress;
import io.starling.cluster.changes.NetChange;
import io.starling.cluster.changes.OwedChange;
import io.starling.cluster.changes.ProtoBuffer;
import io.starling.cluster.memory.Share;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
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
        private final OwedChange.Folder folder = new OwedChange.Folder();
        private final Share share;
        private long bytes;

        Shared(Share share) {
            this.share = share;
        }

        void settle() {
            share.settle(bytes);
        }
    }

    private static final class Owed extends OwedChange {
        long snapshot;
        boolean more;

        Owed(boolean moves) {
            super(moves, NetChange.Leavers.NAMELESS);
        }
    }

    private static final class Lap {
        /** In the order of their last changes. */
        final Int2ObjectLinkedOpenHashMap<Owed> results = new Int2ObjectLinkedOpenHashMap<>();

        ByteString receipts = ByteString.EMPTY;
        List<Progress.Builder> progress = List.of();
    }

    private final Shared shared;
    private final ProtoBuffer receipts;
    private final IntPredicate wantsMoves;
    private final ArrayDeque<Lap> sealed = new ArrayDeque<>();
    private Lap gathering = new Lap();
    private long bytes;

    /** @param receipts where the stream's receipts gather */
    LateResults(Shared shared, ProtoBuffer receipts, IntPredicate wantsMoves) {
        this.shared = shared;
        this.receipts = receipts;
        this.wantsMoves = wantsMoves;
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
        Owed owed = gathering.results.getAndMoveToLast(number);
        long bytesBefore = owed == null ? 0 : owed.bytes();
        if (owed == null) {
            owed = new Owed(wantsMoves.test(number));
            gathering.results.put(number, owed);
        }
        owed.snapshot = snapshot;
        owed.more = more;
        owed.add(change, offset, length, snapshot, shared.folder);
        count(owed.bytes() - bytesBefore);
    }

    /** What is sealed stays, since it comes before the receipt that gives the number to another query. */
    void discard(int number) {
        Owed owed = gathering.results.remove(number);
        count(owed == null ? 0 : -owed.bytes());
    }

    void seal(List<Progress.Builder> progress) {
        gathering.receipts = ByteString.copyFrom(receipts.array(), 0, receipts.size());
        gathering.progress = new ArrayList<>(progress);
        receipts.clear(0);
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
            int number = lap.results.firstIntKey();
            Owed owed = lap.results.removeFirst();
            count(-owed.bytes());
            ChangeBuffer change = owed.fold(owed.snapshot, shared.folder);
            to.add(owed.snapshot, number, change.array(), 0, change.size(), owed.more);
        }
        return lap.results.isEmpty() ? sealed.removeFirst().progress : List.of();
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
