package io.starling.cluster.maps;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.wire.MapFile;
import io.starling.cluster.wire.MapReport;
import io.starling.cluster.wire.NodeRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Which of the members that answer have one map's file, and whether they are enough. */
record Copies(MapFile file, List<Member> holders, List<Member> lacking) {
    /** As many as a shard has. */
    static final int WANTED = 3;

    /** So many must have a map before it is acknowledged. */
    static final int LEAST = 2;

    record Member(NodeRecord node, MapReport report) {
        String name() {
            return Configuration.name(node);
        }

        boolean stays() {
            return node.getDrain() != NodeRecord.Drain.FULL;
        }
    }

    static Copies of(MapFile file, List<Member> members) {
        List<Member> holders = members.stream()
                .filter(member -> member.report.getHeldList().contains(file.getHash()))
                .toList();
        return new Copies(
                file,
                holders,
                members.stream()
                        .filter(member -> !member.report.getHeldList().contains(file.getHash()))
                        .toList());
    }

    /** Why nobody should wait until this member has the file, or empty. Release 0.8.0 gives one reason for all files. */
    String troubleOf(Member member) {
        return member.report.getTroublesCount() == 0
                ? member.report.getTrouble()
                : member.report.getTroublesOrDefault(file.getHash(), "");
    }

    boolean isAwaited(Member member) {
        return troubleOf(member).isEmpty();
    }

    Optional<Member> troubled() {
        return lacking.stream().filter(member -> !isAwaited(member)).findFirst();
    }

    boolean isLost() {
        return holders.isEmpty() && lacking.stream().allMatch(member -> member.report.getRead());
    }

    /** Whether the members that stay could have it on more disks, up to so many, or in a second machine or zone. */
    boolean isShortOf(int disks) {
        List<NodeRecord> have = staying(holders.stream());
        List<NodeRecord> all = staying(Stream.concat(holders.stream(), lacking.stream()));
        return have.size() < Math.min(disks, all.size())
                || Arrays.stream(Place.values())
                        .anyMatch(place -> place.spanOf(have) < Math.min(LEAST, place.spanOf(all)));
    }

    static List<NodeRecord> staying(Stream<Member> members) {
        return members.filter(Member::stays).map(Member::node).toList();
    }
}
