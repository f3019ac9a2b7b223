package io.starling.cluster.queries.streams;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.cluster.memory.Share;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.junit.jupiter.api.Test;

class OwedResultsTest {
    private static final int QUERIES = 50;

    /** Each query's one member moves, and now and then is sent anew or its query ends. The first soon falls silent. */
    @Test
    void aLongWaitTakesNoMoreMemoryAndGivesEachQueryItsNewestState() {
        var owed = new OwedResults(new OwedResults.Folder(), number -> true);
        var random = new SplittableRandom(1);
        Map<Integer, String> expected = new TreeMap<>();
        long mostBytes = 0;
        for (long snapshot = 1; snapshot <= 50_000; snapshot++) {
            int number = snapshot == 1 ? 0 : random.nextInt(1, QUERIES);
            var member = Member.newBuilder().setKey(number).setSeq(snapshot);
            boolean reset = random.nextInt(1000) == 0;
            var change = reset
                    ? Change.newBuilder().setReset(true).addEntered(member.setId("car"))
                    : Change.newBuilder().addMoved(member);
            ChangeBuffer packed = ChangeBuffer.of(change.build(), snapshot);
            owed.add(snapshot, number, packed.array(), 0, packed.size(), false);
            reset |= expected.getOrDefault(number, "").endsWith("true");
            expected.put(number, describe(snapshot, snapshot, reset));
            if (random.nextInt(500) == 0) {
                owed.discard(number);
                expected.remove(number);
            }
            mostBytes = Math.max(mostBytes, owed.bytes());
        }

        assertThat(mostBytes).isLessThan(2000L * QUERIES);
        assertThat(takeAll(owed)).isEqualTo(expected).containsKey(0);
    }

    private static Map<Integer, String> takeAll(OwedResults owed) {
        var held = new HeldResults(new HeldResults.Spares(new Share(new AtomicLongArray(1), 0, Long.MAX_VALUE), 1));
        for (owed.seal(); !owed.isEmpty(); ) {
            owed.takeOne(held);
        }
        Map<Integer, String> taken = new TreeMap<>();
        held.moveThrough(Long.MAX_VALUE, (snapshot, number, bytes, offset, length, more) -> {
            Change change = new ChangeReader()
                    .open(bytes, offset, offset + length, snapshot)
                    .toChange(key -> Member.getDefaultInstance());
            assertThat(change.getEnteredCount() + change.getMovedCount()).isOne();
            Member member = change.getReset() ? change.getEntered(0) : change.getMoved(0);
            assertThat(taken.put(number, describe(snapshot, member.getSeq(), change.getReset())))
                    .isNull();
        });
        return taken;
    }

    private static String describe(long snapshot, long seq, boolean reset) {
        return "at " + snapshot + ", seq " + seq + ", reset " + reset;
    }
}
