package io.starling.cluster.ledger.table;

import com.google.common.collect.Maps;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The rules as the API states them, on plain maps. It derives no speed, and keeps no versions of labels. */
final class PlainTable {
    private static final Comparator<Write> ORDER =
            Comparator.comparingLong(Write::getEpoch).thenComparingLong(Write::getSeq);

    final Map<String, StoredObject> objects = new HashMap<>();

    private final Map<List<Object>, Claim> claims = new HashMap<>();

    /** For each id, the reports and removals that have set or cleared its tags. */
    private final Map<String, List<Write>> taggers = new HashMap<>();

    /** For each id and mark, the object as it was when that mark was last added or renewed. */
    private final Map<List<String>, StoredObject> lastMarked = new HashMap<>();

    private long down;

    /** For each id, its stored report or removal. */
    private final Map<String, Write> newest = new HashMap<>();

    private final Map<String, Write> lastRemoval = new HashMap<>();

    private final Map<String, PlainVersions> versions = new HashMap<>();

    private record Claim(Write write, Result result, long served) {}

    static boolean isPresent(StoredObject object, long snapshot) {
        return object.getPlaced() && (object.getExpires() == 0 || object.getExpires() > snapshot);
    }

    void reach(long snapshot) {
        claims.values().removeIf(claim -> claim.served < snapshot - down - 630 * TestTable.SECOND);
        objects.replaceAll((id, object) -> {
            var left = object.toBuilder().clearMarks();
            for (String mark : object.getMarksList()) {
                if (object.getMarkExpiresOrDefault(mark, Long.MAX_VALUE) > snapshot) {
                    left.addMarks(mark);
                } else {
                    left.removeMarkExpires(mark).removeMarkHolders(mark);
                }
            }
            return left.build();
        });
    }

    /** The cluster does not serve for so long. */
    void rest(long micros) {
        down += micros;
        objects.replaceAll((id, object) -> object.toBuilder()
                .putAllMarkExpires(Maps.transformValues(object.getMarkExpiresMap(), expires -> expires + micros))
                .build());
    }

    /** An invalid result has no error text. */
    Result apply(Write write, long snapshot) {
        StoredObject before = objects.getOrDefault(
                write.getId(), StoredObject.newBuilder().setId(write.getId()).build());
        if (write.hasMark() && write.getMark().getKey().isEmpty()) {
            return mark(before, write, snapshot);
        } else if (write.hasMark()) {
            return keyed(before, write, snapshot);
        }
        int order = compare(write, before);
        boolean removes = write.getOp() == Write.Op.REMOVE;
        List<Write> earlier = taggers.computeIfAbsent(write.getId(), id -> new ArrayList<>());
        boolean hasNewestTags =
                (write.hasTags() || removes) && earlier.stream().allMatch(other -> ORDER.compare(write, other) > 0);
        Write removal = lastRemoval.get(write.getId());
        boolean counts = removes ? removal == null || ORDER.compare(write, removal) > 0 : hasNewestTags;
        PlainVersions used = versions.computeIfAbsent(write.getId(), id -> new PlainVersions());
        var version = new Version(write.getEpoch(), write.getSeq());
        boolean ties = order == 0 || (!earlier.isEmpty() && ORDER.compare(write, earlier.get(earlier.size() - 1)) == 0);
        counts &= !ties && !used.has(version);
        if (counts && !used.knows(version)) {
            return Result.of(Outcome.INVALID, 0);
        }
        used.add(version);
        if (counts && removes) {
            lastRemoval.put(write.getId(), write);
        }
        if (counts && hasNewestTags) {
            earlier.add(write);
        }
        if (order <= 0) {
            return late(before, write, counts && hasNewestTags, counts && removes, snapshot);
        }
        newest.put(write.getId(), write);
        var after = StoredObject.newBuilder()
                .setId(write.getId())
                .setEpoch(write.getEpoch())
                .setSeq(write.getSeq())
                .setReported(snapshot);
        if (write.getOp() == Write.Op.UPDATE) {
            place(after, before, write, snapshot);
        }
        objects.put(write.getId(), after.build());
        return stored(Outcome.APPLIED, after.build());
    }

    private Result keyed(StoredObject before, Write write, long snapshot) {
        Mark mark = write.getMark();
        boolean release = !mark.getHolder().isEmpty() && (mark.getAddCount() == 0 || mark.getRenew());
        List<Object> name = List.of(write.getId(), mark.getKey(), release);
        Claim other = claims.get(List.of(write.getId(), mark.getKey(), !release));
        if (other == null || (release && other.write.getMark().getHolder().equals(mark.getHolder()))) {
            claims.computeIfAbsent(name, unused -> new Claim(write, mark(before, write, snapshot), snapshot - down));
        }
        Claim first = claims.get(name);
        return first != null && first.write.equals(write) ? first.result : Result.of(Outcome.INVALID, 0);
    }

    private static List<Object> whatItSays(Write write, long snapshot) {
        var placed = StoredObject.newBuilder();
        place(placed, StoredObject.getDefaultInstance(), write, snapshot);
        return List.of(write.getOp(), write.hasTags(), write.getFixTime(), placed.build());
    }

    private Result late(StoredObject before, Write write, boolean hasNewestTags, boolean endsMarks, long snapshot) {
        List<String> tags = List.copyOf(new TreeSet<>(write.getTags().getValuesList()));
        var after = before.toBuilder();
        if (hasNewestTags) {
            after.clearTags().addAllTags(tags);
        }
        if (endsMarks) {
            after.clearMarks();
            for (String name : before.getMarksList()) {
                if (compare(write, lastMarked.getOrDefault(List.of(write.getId(), name), before)) > 0) {
                    after.removeMarkExpires(name).removeMarkHolders(name);
                } else {
                    after.addMarks(name);
                }
            }
        }
        objects.put(write.getId(), after.build());
        boolean saysTheSame = whatItSays(write, before.getReported())
                .equals(whatItSays(newest.getOrDefault(write.getId(), write), before.getReported()));
        return compare(write, before) == 0 && saysTheSame
                ? stored(Outcome.DUPLICATE, before)
                : new Result(
                        Outcome.SUPERSEDED,
                        snapshot,
                        WriteDetail.newBuilder()
                                .setEpoch(before.getEpoch())
                                .setSeq(before.getSeq())
                                .build());
    }

    private static Result stored(Outcome outcome, StoredObject object) {
        boolean expired = object.getPlaced() && !isPresent(object, object.getReported());
        return new Result(
                outcome,
                object.getReported(),
                WriteDetail.newBuilder().setExpired(expired).build());
    }

    private static int compare(Write write, StoredObject object) {
        return object.hasSeq()
                ? ORDER.compare(
                        write,
                        Write.newBuilder()
                                .setEpoch(object.getEpoch())
                                .setSeq(object.getSeq())
                                .build())
                : 1;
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
                .putAllMarkExpires(before.getMarkExpiresMap())
                .putAllMarkHolders(before.getMarkHoldersMap());
        if (write.hasSpeed() && write.getSpeed() != -1) {
            after.setSpeedMicros((int) (write.getSpeed() * 1e6));
        }
        if (write.hasHeading() && write.getHeading() != -1) {
            after.setHeadingE7(((int) write.getHeading() - (write.getHeading() > 180 ? 360 : 0)) * 10_000_000);
        }
    }

    private Result mark(StoredObject before, Write write, long snapshot) {
        Mark mark = write.getMark();
        String holder = mark.getHolder();
        List<String> labels = Stream.concat(before.getTagsList().stream(), before.getMarksList().stream())
                .toList();
        List<String> own = before.getMarksList().stream()
                .filter(name -> before.getMarkHoldersOrDefault(name, "").equals(holder))
                .toList();
        List<String> added = mark.getRenew() && mark.getAddCount() == 0 ? own : mark.getAddList();
        Filter filter = mark.getCondition();
        if ((mark.hasCondition() || !holder.isEmpty())
                && !mark.getRenew()
                && !before.getMarksList().containsAll(added)
                && !isPresent(before, snapshot)) {
            return conflict(WriteDetail.Reason.ABSENT, snapshot);
        } else if (!labels.containsAll(filter.getAllList())
                || filter.getNoneList().stream().anyMatch(labels::contains)
                || (filter.getAnyCount() > 0 && filter.getAnyList().stream().noneMatch(labels::contains))) {
            return conflict(WriteDetail.Reason.FILTER, snapshot);
        } else if (mark.getRenew()
                ? added.isEmpty() || !own.containsAll(added)
                : added.stream().anyMatch(name -> before.getMarksList().contains(name) && !own.contains(name))) {
            return conflict(WriteDetail.Reason.HOLDER, snapshot);
        }
        var after = before.toBuilder().clearMarks();
        var marks = new TreeSet<>(before.getMarksList());
        long first = Long.MAX_VALUE;
        for (String name : added) {
            long expires = write.hasTtlSeconds() ? snapshot + (long) (write.getTtlSeconds() * 1e6) : Long.MAX_VALUE;
            expires =
                    mark.getRenew() ? Math.max(expires, before.getMarkExpiresOrDefault(name, Long.MAX_VALUE)) : expires;
            first = Math.min(first, expires);
            marks.add(name);
            after.removeMarkExpires(name);
            if (expires != Long.MAX_VALUE) {
                after.putMarkExpires(name, expires);
            }
            if (!holder.isEmpty()) {
                after.putMarkHolders(name, holder);
            }
        }
        for (String name : mark.getDropList()) {
            if (holder.isEmpty() || own.contains(name)) {
                marks.remove(name);
                after.removeMarkExpires(name).removeMarkHolders(name);
            }
        }
        objects.put(before.getId(), after.addAllMarks(marks).build());
        added.forEach(name -> lastMarked.put(List.of(before.getId(), name), before));
        long told = holder.isEmpty() || first == Long.MAX_VALUE ? 0 : first;
        return new Result(
                Outcome.APPLIED,
                snapshot,
                WriteDetail.newBuilder().setExpires(told).build());
    }

    private static Result conflict(WriteDetail.Reason reason, long snapshot) {
        return new Result(
                Outcome.CONFLICT,
                snapshot,
                WriteDetail.newBuilder().setReason(reason).build());
    }
}
