package io.starling.server.api.guard;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.NodeRoom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class BudgetTest {
    private static final long MB = 1 << 20;

    private final List<String> evicted = new ArrayList<>();
    private final List<String> cutOff = new ArrayList<>();
    private long nowNanos;

    /** Whether evicted calls keep their bytes, as one does whose worker waits for a slow reader. */
    private boolean lingering;

    private final Budget budget = new Budget("room", 80 * MB, () -> nowNanos, Runnable::run, count -> {});

    private Budget.Account call(String name, long megabytes, boolean waiting) {
        long since = waiting ? nowNanos : Budget.NOT_WAITING;
        var own = new AtomicReference<Budget.Account>();
        Budget.Account account = budget.open(new Budget.Holder() {
            @Override
            public long waitingSince() {
                return since;
            }

            @Override
            public void evict(String reason) {
                evicted.add(name);
                if (!lingering) {
                    own.get().close();
                }
            }

            @Override
            public void cutOff() {
                cutOff.add(name);
            }
        });
        own.set(account);
        assertThat(account.take(megabytes * MB)).isTrue();
        return account;
    }

    @Test
    void thoseWhoKeepTheNodeWaitingGoFirstAndOnlyAsManyAsNeeded() {
        call("reads", 30, false);
        call("small", 5, true);
        Budget.Account large = call("large", 40, true);
        assertThat(call("too early", 0, false).take(10 * MB)).isFalse();
        nowNanos += Budget.GRACE_NANOS;
        call("new", 1, false);
        assertThat(evicted).containsExactly("large");
        assertThat(large.add(1)).isFalse();
        large.give(40 * MB);
        assertThat(budget.fullness()).isEqualTo(36 / 80.0);
    }

    @Test
    void whileTheNodeIsShortOfHeapCallersHaveAQuarter() {
        var room = new NodeRoom(200 * MB);
        budget.drawOn(room);
        call("large", 30, false);
        Budget.Account modest = call("modest", 1, false);
        assertThat(room.usedBytes()).isEqualTo(31 * MB);
        nowNanos += Budget.GRACE_NANOS;

        room.onMeasured(210 * MB);

        assertThat(call("new", 0, false).take(MB)).isFalse();
        assertThat(modest.add(MB)).isTrue();
        assertThat(evicted).containsExactly("large");
        assertThat(room.isShort()).isFalse();
    }

    @Test
    void anOlderCallMayGrowWhileNewOnesAreRefusedAndThenTheLargestGoes() {
        Budget.Account modest = call("modest", 1, false);
        Budget.Account greedy = call("greedy", 79, false);
        nowNanos += Budget.GRACE_NANOS;
        assertThat(call("new", 0, false).take(MB)).isFalse();
        assertThat(modest.add(MB) && greedy.add(8 * MB)).isTrue();
        assertThat(evicted).isEmpty();
        assertThat(modest.add(2 * MB)).isTrue();
        assertThat(evicted).containsExactly("greedy");
        assertThat(modest.add(90 * MB)).isFalse();
        assertThat(budget.fullness()).isZero();
    }

    @Test
    void anEvictedCallsBytesKeepNewcomersOutUntilItLetsGoAndEndNoModestCall() {
        lingering = true;
        Budget.Account modest = call("modest", 1, false);
        Budget.Account greedy = call("greedy", 79, false);
        nowNanos += Budget.GRACE_NANOS;

        assertThat(greedy.add(40 * MB)).isFalse();
        nowNanos += Budget.LETTING_GO_NANOS;
        assertThat(modest.add(MB)).isTrue();
        assertThat(call("new", 0, false).take(MB)).isFalse();
        assertThat(evicted).containsExactly("greedy");
        assertThat(cutOff).isEmpty();

        nowNanos += 10 * Budget.GRACE_NANOS;
        assertThat(call("later", 0, false).take(MB)).isFalse();
        assertThat(cutOff).containsExactly("greedy");

        greedy.close();
        call("last", 70, false);
    }

    @Test
    void noCallGrowsLargeInTheRoomOfOneThatHasYetToLetGo() {
        lingering = true;
        Budget.Account first = call("first", 1, false);
        Budget.Account second = call("second", 1, false);
        nowNanos += Budget.GRACE_NANOS;

        assertThat(first.add(100 * MB)).isFalse();
        assertThat(second.take(60 * MB))
                .as("while the first may be just letting go")
                .isTrue();
        second.give(60 * MB);

        nowNanos += Budget.LETTING_GO_NANOS;
        assertThat(second.take(60 * MB)).isFalse();
    }

    @Test
    void anAnswerThatHasNotBegunIsRefusedAndEndsNoOther() {
        call("answering", 70, false);
        Budget.Account waiting = call("waiting", 0, false);
        nowNanos += Budget.GRACE_NANOS;

        assertThat(waiting.addAnswer(30 * MB)).isFalse();
        assertThat(evicted).isEmpty();
    }

    @Test
    void aClosedCallCountsWhileAThreadStillWorksOnIt() {
        Budget.Account gone = call("gone", 40, false);
        gone.pin();
        gone.close();
        assertThat(budget.fullness()).isEqualTo(0.5);

        gone.unpin();
        assertThat(budget.fullness()).isZero();
    }

    @Test
    void aSharedAnswerCountsOnceAndUntilItsLastReaderHasClosed() {
        var answer = new Object();
        Budget.Account one = call("one", 0, false);
        Budget.Account other = call("other", 0, false);
        assertThat(one.shareAnswer(answer, 60 * MB) && other.shareAnswer(answer, 60 * MB))
                .isTrue();
        assertThat(call("third", 0, false).shareAnswer(new Object(), 60 * MB)).isFalse();

        one.close();
        assertThat(budget.fullness()).isEqualTo(0.75);
        other.close();
        assertThat(budget.fullness()).isZero();
    }
}
