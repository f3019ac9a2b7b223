package io.starling.cluster.ledger.table;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Makes up entries, with ids of every length, late reports, and marks that are retried or share a key. */
final class RandomWrites {
    /** UTF-16 and UTF-8 order the last two differently. */
    private static final List<String> LABELS =
            List.of("free", "free-of-charge", "x".repeat(127), "x".repeat(128), "\uFF21", "\uD83D\uDE95");

    private final SplittableRandom random;
    private final List<Write> marks = new ArrayList<>();

    RandomWrites(SplittableRandom random) {
        this.random = random;
    }

    List<Write> entry(int step, long snapshot) {
        return Stream.generate(() -> write(step, snapshot))
                .limit(random.nextInt(1, 80))
                .toList();
    }

    private Write write(int step, long snapshot) {
        int number = random.nextInt(random.nextBoolean() ? 10 : 900);
        var write = Write.newBuilder().setId(number + "é".repeat(number % 31));
        if (random.nextInt(4) == 0) {
            return mark(write);
        }
        write.setEpoch((step + random.nextInt(20)) / 100)
                .setSeq((long) (step % 100 + random.nextInt(4)) << (number % 7 == 0 ? 43 : 0));
        if (random.nextInt(8) == 0) {
            return write.setOp(Write.Op.REMOVE).build();
        }
        write.setLon(random.nextInt(-180, 181)).setLat(random.nextInt(-90, 91));
        if (random.nextBoolean()) {
            write.setSpeed(random.nextInt(-1, 100)).setHeading(random.nextInt(-1, 361));
        }
        if (random.nextBoolean()) {
            write.setTtlSeconds(random.nextInt(1, random.nextInt(9) == 0 ? 10_000 : 1000));
        }
        if (random.nextInt(3) == 0) {
            write.setFixTime(snapshot / 1000 + random.nextInt(-300_000, 100_000));
        }
        if (random.nextBoolean()) {
            write.setTags(Tags.newBuilder().addAllValues(labels()));
        }
        return write.build();
    }

    private Write mark(Write.Builder write) {
        if (!marks.isEmpty() && random.nextInt(3) == 0) {
            Write earlier = marks.get(random.nextInt(marks.size()));
            return random.nextBoolean()
                    ? earlier
                    : earlier.toBuilder().setTtlSeconds(1000).build();
        }
        List<String> add = labels();
        var mark = Mark.newBuilder()
                .setKey("key-" + marks.size())
                .addAllAdd(add)
                .addAllDrop(
                        labels().stream().filter(label -> !add.contains(label)).toList());
        if (random.nextBoolean()) {
            mark.setCondition(
                    Filter.newBuilder().addAllAll(labels()).addAllAny(labels()).addAllNone(labels()));
        }
        if (random.nextBoolean()) {
            write.setTtlSeconds(random.nextInt(1, 100));
        }
        if (random.nextBoolean() && mark.getAddCount() + mark.getDropCount() > 0) {
            mark.setHolder("holder-" + random.nextInt(2));
            if (add.isEmpty() && random.nextBoolean()) {
                mark.clearKey();
            }
            if (write.hasTtlSeconds() && random.nextBoolean()) {
                mark.setRenew(true).clearKey().clearDrop();
            }
        }
        marks.add(write.setOp(Write.Op.MARK).setMark(mark).build());
        return marks.get(marks.size() - 1);
    }

    private List<String> labels() {
        return random.ints(random.nextBoolean() ? 0 : random.nextInt(4), 0, LABELS.size())
                .mapToObj(LABELS::get)
                .toList();
    }
}
