package io.starling.benchmarks.client;

import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One stream's results, of the sizes and with the mix of changes that {@code rush} has. */
final class MadeUpResults {
    private static final int NEAREST = 5;
    private static final int MEAN_AREA = 140;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<int[]> keys = new ArrayList<>();
    private final List<Integer> areas = new ArrayList<>();
    private final List<Integer> nearest = new ArrayList<>();
    private int lastKey;

    int size() {
        return keys.size();
    }

    /** The first result of the next number. */
    Result add(boolean area) {
        int number = keys.size();
        int[] members = new int[area ? 1 + (int) (-MEAN_AREA * Math.log(1 - random.nextDouble())) : NEAREST];
        keys.add(members);
        (area ? areas : nearest).add(number);
        var change = Change.newBuilder().setReset(true);
        for (int i = 0; i < members.length; i++) {
            change.addEntered(enter(members, i));
        }
        return Result.newBuilder().setNumber(number).setChange(change).build();
    }

    Result next() {
        boolean area = random.nextInt(100) < 40;
        List<Integer> numbers = area ? areas : nearest;
        int number = numbers.get(random.nextInt(numbers.size()));
        int[] members = keys.get(number);
        int at = random.nextInt(members.length);
        var change = Change.newBuilder();
        if (area || random.nextInt(100) < 35) {
            change.addLeft(members[at]).addEntered(enter(members, at));
        } else {
            change.addMoved(member(members[at]));
        }
        return Result.newBuilder().setNumber(number).setChange(change).build();
    }

    private Member.Builder enter(int[] members, int at) {
        members[at] = (++lastKey * 0x9E3779B1) & 0xFFF_FFFF;
        return member(members[at]).setId("vehicle-0123456789-abcdefghijklmnopq".substring(random.nextInt(17)));
    }

    private Member.Builder member(int key) {
        return Member.newBuilder()
                .setKey(key)
                .setSeq(random.nextInt(1, 1000))
                .setLonE7(random.nextInt())
                .setLatE7(random.nextInt())
                .setMeters(random.nextDouble())
                .setReported(-random.nextLong(2_000_000))
                .addTags("free")
                .setSpeedClass(2);
    }
}
