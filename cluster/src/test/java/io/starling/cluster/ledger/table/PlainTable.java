package io.starling.cluster.ledger.table;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.wire.RowResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The rules as the API states them, on plain maps. It derives no speed. */
final class PlainTable {
    final Map<String, StoredObject> objects = new HashMap<>();

    private final Map<List<String>, Claim> claims = new HashMap<>();

    private record Claim(Write write, RowResult result) {}

    static boolean isPresent(StoredObject object, long snapshot) {
        return object.getPlaced() && (object.getExpires() == 0 || object.getExpires() > snapshot);
    }

    void reach(long snapshot) {
        claims.values().removeIf(claim -> claim.result.getSnapshot() < snapshot - 630 * TestTable.SECOND);
        objects.replaceAll((id, object) -> {
            var left = object.toBuilder().clearMarks();
            for (String mark : object.getMarksList()) {
                if (object.getMarkExpiresOrDefault(mark, Long.MAX_VALUE) > snapshot) {
                    left.addMarks(mark);
                } else {
                    left.removeMarkExpires(mark);
                }
            }
            return left.build();
        });
    }

    /** An invalid result has no error text. */
    RowResult apply(Write write, long snapshot) {
        StoredObject before = objects.getOrDefault(
                write.getId(), StoredObject.newBuilder().setId(write.getId()).build());
        if (write.hasMark()) {
            Claim first = claims.computeIfAbsent(
                    List.of(write.getId(), write.getMark().getKey()),
                    name -> new Claim(write, result(mark(before, write, snapshot), snapshot)));
            return first.write.equals(write) ? first.result : result(Outcome.INVALID, 0);
        }
        int order = write.getEpoch() != before.getEpoch()
                ? Long.compare(write.getEpoch(), before.getEpoch())
                : Long.compare(write.getSeq(), before.getSeq());
        if (before.hasSeq() && order <= 0) {
            return order == 0
                    ? result(Outcome.DUPLICATE, before.getReported())
                    : result(Outcome.SUPERSEDED, snapshot).toBuilder()
                            .setEpoch(before.getEpoch())
                            .setSeq(before.getSeq())
                            .build();
        }
        var after = StoredObject.newBuilder()
                .setId(write.getId())
                .setEpoch(write.getEpoch())
                .setSeq(write.getSeq())
                .setReported(snapshot);
        if (write.getOp() == Write.Op.UPDATE) {
            place(after, before, write, snapshot);
        }
        objects.put(write.getId(), after.build());
        return result(Outcome.APPLIED, snapshot);
    }

    private static void place(StoredObject.Builder after, StoredObject before, Write write, long snapshot) {
        long taken = snapshot;
        if (write.hasFixTime() && write.getFixTime() * 1000 < snapshot) {
            taken = write.getFixTime() * 1000;
            after.setFixTime(write.getFixTime());
        }
        after.setPlaced(true)
                .setLonE7((int) (write.getLon() * 1e7))
                .setLatE7((int) (write.getLat() * 1e7))
                .setExpires(write.hasTtlSeconds() ? taken + (long) (write.getTtlSeconds() * 1e6) : 0)
                .addAllTags(new TreeSet<>(write.hasTags() ? write.getTags().getValuesList() : before.getTagsList()))
                .addAllMarks(before.getMarksList())
                .putAllMarkExpires(before.getMarkExpiresMap());
        if (write.hasSpeed() && write.getSpeed() != -1) {
            after.setSpeedMicros((int) (write.getSpeed() * 1e6));
        }
        if (write.hasHeading() && write.getHeading() != -1) {
            after.setHeadingE7(((int) write.getHeading() - (write.getHeading() > 180 ? 360 : 0)) * 10_000_000);
        }
    }

    private Outcome mark(StoredObject before, Write write, long snapshot) {
        Mark mark = write.getMark();
        List<String> labels = Stream.concat(before.getTagsList().stream(), before.getMarksList().stream())
                .toList();
        Filter filter = mark.getCondition();
        if ((mark.hasCondition()
                        && !before.getMarksList().containsAll(mark.getAddList())
                        && !isPresent(before, snapshot))
                || !labels.containsAll(filter.getAllList())
                || filter.getNoneList().stream().anyMatch(labels::contains)
                || (filter.getAnyCount() > 0 && filter.getAnyList().stream().noneMatch(labels::contains))) {
            return Outcome.CONFLICT;
        }
        var after = before.toBuilder().clearMarks();
        var marks = new TreeSet<>(before.getMarksList());
        for (String added : mark.getAddList()) {
            marks.add(added);
            after.removeMarkExpires(added);
            if (write.hasTtlSeconds()) {
                after.putMarkExpires(added, snapshot + (long) (write.getTtlSeconds() * 1e6));
            }
        }
        mark.getDropList().forEach(marks::remove);
        mark.getDropList().forEach(after::removeMarkExpires);
        objects.put(before.getId(), after.addAllMarks(marks).build());
        return Outcome.APPLIED;
    }

    private static RowResult result(Outcome outcome, long snapshot) {
        return RowResult.newBuilder().setOutcome(outcome).setSnapshot(snapshot).build();
    }
}
