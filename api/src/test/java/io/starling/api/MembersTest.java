package io.starling.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembersTest {
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4})
    void matchesAPlainMapWhileMembersComeGrowAndGo(long seed) {
        var random = new Random(seed);
        var members = new Members();
        var changes = new ChangeList();
        Map<Integer, Member> expected = new HashMap<>();
        int keys = seed % 2 == 0 ? 100 : 2000;
        for (int step = 0; step < 900; step++) {
            var change = Change.newBuilder().setReset(random.nextInt(100) == 0);
            if (change.getReset()) {
                expected.clear();
            }
            List<Member> expectedLeft = new ArrayList<>();
            double leaving = step / 300 % 2 == 0 ? 0.1 : 0.9;
            for (int key : random.ints(random.nextInt(random.nextInt(20) == 0 ? 900 : 12), -20, keys)
                    .distinct()
                    .toArray()) {
                Member next = member(key, random);
                Member present = expected.get(key);
                if (present == null) {
                    String id = "é" + key + "x".repeat(random.nextInt(58));
                    expected.put(key, next.toBuilder().setId(id).build());
                    change.addEntered(expected.get(key));
                } else if (random.nextDouble() < leaving) {
                    expectedLeft.add(expected.remove(key));
                    change.addLeft(key);
                } else {
                    expected.put(key, next.toBuilder().setId(present.getId()).build());
                    change.addMoved(next);
                }
            }
            Members untouched = (step % 3 == 0 ? members : new Members()).copy();
            List<Member> before = untouched.ranked();
            ChangeBuffer packed = ChangeBuffer.of(change.build(), step);
            changes.clear(packed.array());
            changes.add(0, packed.size(), step);
            changes.prefetch(new Members[] {members});
            members.apply(changes, 0);

            assertThat(members.ranked())
                    .isEqualTo(expected.values().stream().sorted(Members.RANK).toList());
            assertThat(members.left(changes, 0)).isEqualTo(expectedLeft);
            assertThat(members.entered(changes, 0)).isEqualTo(change.getEnteredList());
            assertThat(members.moved(changes, 0))
                    .isEqualTo(change.getMovedList().stream()
                            .map(moved -> expected.get(moved.getKey()))
                            .toList());
            assertThat(untouched.ranked()).isEqualTo(before);
            assertThat(!change.getReset() || members.equalsReset(changes, 0, false))
                    .isTrue();
        }
    }

    @Test
    void refusesAMoveOfAStranger() {
        Change change =
                Change.newBuilder().addMoved(Member.newBuilder().setKey(7)).build();
        assertThatThrownBy(() -> new Members().apply(change)).hasMessage("Object 7 is no member");
    }

    private static Member member(int key, Random random) {
        var member = Member.newBuilder().setKey(key).setSeq(random.nextLong() >>> random.nextInt(64));
        if (random.nextInt(4) == 0) {
            member.addTags("t".repeat(random.nextInt(400)));
        }
        return member.setMeters(random.nextInt(5)).build();
    }
}
