import com.google.protobuf.ByteString;
import io.starling.api.PackedResults;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** One stream's frames, with the sizes and the mix of changes that {@code rush} has. Every fifth query is an area. */
final class MadeUpResults {
    static final int QUERIES = 30_000;

    private final Random random = new Random(1);
    private final List<int[]> keys = new ArrayList<>();
    private long snapshot = 1799097673120000L;
    private int lastKey;

    static boolean isArea(int number) {
        return number % 5 == 0;
    }

    static String id(Random random) {
        return "vehicle-0123456789-abcdefghi".substring(random.nextInt(17)) + random.nextInt(10_000_000, 100_000_000);
    }

    boolean isComplete() {
        return keys.size() == QUERIES;
    }

    ByteString firstResults(WatchRequest request) {
        var frame = WatchFrame.newBuilder();
        for (WatchOp op : request.getOpsList()) {
            int number = keys.size();
            int[] members = new int[isArea(number) ? 1 + random.nextInt(280) : 5];
            keys.add(members);
            var change = Change.newBuilder().setReset(true);
            for (int i = 0; i < members.length; i++) {
                change.addEntered(enter(members, i));
            }
            frame.addReceipts(Receipt.newBuilder().setName(op.getWatch().getName()).setNumber(number))
                    .addResults(Result.newBuilder().setNumber(number).setChange(change));
        }
        return finish(frame);
    }

    /** No query has two in one frame. */
    ByteString changes(int count) {
        var frame = WatchFrame.newBuilder();
        var taken = new boolean[QUERIES];
        while (frame.getResultsCount() < count) {
            int number = 5 * random.nextInt(QUERIES / 5) + (random.nextInt(100) < 40 ? 0 : random.nextInt(1, 5));
            if (!taken[number]) {
                taken[number] = true;
                int[] members = keys.get(number);
                int at = random.nextInt(members.length);
                var change = isArea(number) || random.nextInt(100) < 35
                        ? Change.newBuilder().addLeft(members[at]).addEntered(enter(members, at))
                        : Change.newBuilder().addMoved(member(members[at]));
                frame.addResults(Result.newBuilder().setNumber(number).setChange(change));
            }
        }
        return finish(frame);
    }

    private ByteString finish(WatchFrame.Builder frame) {
        snapshot += 8000;
        return PackedResults.pack(frame.setSnapshot(snapshot)
                .setProgress(Progress.newBuilder().setSnapshot(snapshot)))
                .toByteString();
    }

    private Member.Builder enter(int[] members, int at) {
        members[at] = ++lastKey * 0x9E3779B1 & 0xFFF_FFFF;
        return member(members[at]).setId(id(random));
    }

    private Member.Builder member(int key) {
        return Member.newBuilder()
                .setKey(key)
                .setSeq(random.nextInt(1, 1000))
                .setLonE7(130_000_000 + random.nextInt(10_000_000))
                .setLatE7(520_000_000 + random.nextInt(10_000_000))
                .setMeters(500 * random.nextDouble())
                .setReported(snapshot - random.nextInt(2_000_000))
                .addTags("free")
                .setSpeedClass(2);
    }
}
