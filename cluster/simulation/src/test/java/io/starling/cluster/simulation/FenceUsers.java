package io.starling.cluster.simulation;

import com.google.common.collect.Iterables;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceMembers;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.simulation.Cluster.Gateway;
import io.starling.cluster.simulation.Violation.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The writers and readers of one run's fences, and the verdict on what the readers got. */
final class FenceUsers {
    final FenceWriters writers;

    private final Cluster cluster;
    private final History history;
    private final List<EventFollower> followers;
    private final List<Map.Entry<String, FenceMembers>> members = new ArrayList<>();

    FenceUsers(Cluster cluster, History history, FieldInputs fields) {
        this.cluster = cluster;
        this.history = history;
        writers = new FenceWriters(cluster, history, fields);
        followers = Stream.of("a", "a", "b")
                .map(channel -> new EventFollower(cluster, history.space, channel))
                .toList();
    }

    void act(boolean loaded) {
        if (loaded) {
            writers.write();
        }
        writers.retry();
        for (EventFollower follower : followers) {
            follower.restless = loaded;
            follower.keepUp();
        }
        if (cluster.world.random().nextInt(10) == 0) {
            cluster.anyGateway().ifPresent(gateway -> gateway.call(() -> askMembers(gateway)));
        }
    }

    boolean haveRead(long snapshot) {
        return followers.stream().allMatch(follower -> follower.progress >= snapshot);
    }

    /** Returns how many events and lists of members were right. */
    int judge() {
        long through = followers.stream()
                .mapToLong(follower -> follower.progress)
                .min()
                .orElseThrow();
        Map<String, List<FenceEvent>> channels = new TreeMap<>();
        for (EventFollower follower : followers) {
            List<FenceEvent> got = follower.events.stream()
                    .filter(event -> event.getSnapshot() <= through)
                    .toList();
            requireSame("what two readers got", channels.computeIfAbsent(follower.channel, unused -> got), got);
        }
        List<FenceEvent> all = channels.values().stream().flatMap(List::stream).toList();
        Map<String, List<FenceEvent>> got = FenceOracle.byPair(all.stream()
                .filter(event -> FenceWriters.IDS.contains(event.getId()))
                .toList());
        Map<String, List<FenceEvent>> expected = FenceOracle.byPair(writers.expected(through));
        Stream.concat(expected.keySet().stream(), got.keySet().stream())
                .forEach(pair -> requireSame(
                        "the events of " + pair,
                        expected.getOrDefault(pair, List.of()),
                        got.getOrDefault(pair, List.of())));

        members.removeIf(answer -> answer.getValue().getSnapshot() > through);
        members.forEach(answer -> requireSame(
                "the members of " + answer.getKey() + " at " + answer.getValue().getSnapshot(),
                visitors(all, answer.getKey(), answer.getValue().getSnapshot()),
                answer.getValue().getMembersList().stream()
                        .map(each -> Map.entry(each.getMember().getId(), each.getEntered()))
                        .toList()));
        FenceWriters.FENCES.forEach(fence -> visitors(all, fence, through));
        return all.size() + members.size();
    }

    @Override
    public String toString() {
        return followers.toString();
    }

    private void askMembers(Gateway gateway) {
        String fence = FenceWriters.FENCES.get(cluster.world.random().nextInt(FenceWriters.FENCES.size()));
        long least = history.newestSnapshot();
        gateway.in(history.space).fences().members(fence, new Reply<>() {
            @Override
            public void done(Optional<FencePort.Visitors> visitors) {
                visitors.map(found -> found.parts().next()).ifPresent(part -> {
                    history.requireAtLeast("the members of " + fence, part.getSnapshot(), least);
                    members.add(Map.entry(fence, part));
                });
            }

            @Override
            public void unavailable(String reason) {}
        });
    }

    /** Who is inside since when, in order of arrival. The other objects of the run must enter and leave in turn too. */
    private static List<Map.Entry<String, Long>> visitors(List<FenceEvent> events, String fence, long snapshot) {
        Map<String, Long> inside = new LinkedHashMap<>();
        for (FenceEvent event : events) {
            boolean fits = !event.getFence().equals(fence)
                    || event.getSnapshot() > snapshot
                    || switch (event.getKind()) {
                        case ENTER -> inside.put(event.getId(), event.getTime()) == null;
                        case LEAVE -> inside.remove(event.getId(), event.getEntered());
                        default -> true;
                    };
            if (!fits) {
                throw new Violation(Promise.EXACT, "an event is out of turn: " + event);
            }
        }
        return List.copyOf(inside.entrySet());
    }

    private static <T> void requireSame(String what, List<T> expected, List<T> got) {
        int place = Arrays.mismatch(expected.toArray(), got.toArray());
        if (place >= 0) {
            throw new Violation(
                    Promise.EXACT,
                    "%s differ at %d: expected %s, but got %s"
                            .formatted(
                                    what,
                                    place,
                                    Iterables.get(expected, place, null),
                                    Iterables.get(got, place, null)));
        }
    }
}
