package io.starling.cluster.tickets;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Maps;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.env.Silences;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.wire.ClearCommit;
import io.starling.cluster.wire.ClearNotice;
import io.starling.cluster.wire.LateSender;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.SpaceWord;
import io.starling.cluster.wire.Unlisted;
import io.starling.cluster.wire.Word;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The newest word of each process, from which the leader works out up to when a cut is clear. It waits for every node that has
 * spoken, member or not, until that has been silent to it and to all witnesses. Such a node may be dead. The failures that it has
 * told of still count until they lapse.
 *
 * <p>Every voter keeps the words that it has witnessed, so that as a new leader it need not wait for the old one's silence.
 * After a crash of all nodes nobody has the last words, so results are stale until any failure from before has lapsed.
 */
public final class Speakers {
    static final long SILENCE_NANOS = Silences.WORD_NANOS;

    /** If cuts are further apart, the leader may have been the one that did not listen. */
    private static final long LISTENING_NANOS = MILLISECONDS.toNanos(120);

    private static final int MOST_NAMED = 20;

    private record Speaking(String node, long incarnation) {
        static Speaking of(NodeRecord gateway) {
            return new Speaking(gateway.getPeer().getNode(), gateway.getPeer().getIncarnation());
        }

        static Speaking before(Word word) {
            return new Speaking(word.getNode(), word.getHeirOf());
        }
    }

    private static final class Speaker {
        final Word word;
        final long arrivedNanos;

        /** Whether the word only stands in for one, so that any real one is newer. */
        final boolean assumed;

        long heardNanos;
        boolean late;
        boolean failing;

        Speaker(Word word, long arrivedNanos, boolean assumed) {
            this.word = word;
            this.arrivedNanos = arrivedNanos;
            this.assumed = assumed;
            heardNanos = arrivedNanos;
        }

        /** Nothing but its arrival dates the word of a process that has never heard from its cluster. */
        long ageNanos(long time, long nowNanos) {
            long byTime = word.getSaidTime() == 0 ? 0 : MICROSECONDS.toNanos(time - word.getSaidTime());
            return Math.max(nowNanos - arrivedNanos, byTime);
        }

        boolean isAwaited(long nowNanos) {
            return !word.getLast() && nowNanos - heardNanos < SILENCE_NANOS;
        }

        /** Sockets that were overdue at its last word count like the failures that it has told of. */
        boolean leftWritesUnread(long nowNanos) {
            return !word.getLast()
                    && word.getAgeNanos() >= Freshness.GRACE_NANOS
                    && nowNanos - arrivedNanos < Freshness.LAPSE_NANOS;
        }
    }

    private final Map<Speaking, Speaker> speakers = new LinkedHashMap<>();
    private final List<String> lateStandbys = new ArrayList<>();
    private long ledNanos;
    private long plannedNanos;
    private long majorityNanos;
    private boolean inherited;

    /** Whether no cut had been made in this process's life when it was elected. */
    private boolean isFirstSinceStart;

    /** Until then, a write may be missing that failed just before all nodes crashed. */
    private long forgottenUntilNanos;

    /** The gateways that may have crashed with all others. Results are stale for them too, until each has an heir. */
    private final Set<Speaking> vanished = new HashSet<>();

    private long vanishedUntilNanos;

    /** Most voters elect a leader, but they need not be most members. */
    private boolean hasMajority;

    /** Whether the sender of the oldest late write may only have been unlucky, so that none is named. */
    private boolean hasVictims;

    public Speakers(long nowNanos) {
        ledNanos = nowNanos;
    }

    /** Whether the word itself shows a write that a fault has made late. */
    static boolean isOverdue(Word word) {
        return word.getSpacesList().stream()
                .anyMatch(space -> !space.getLimited() && space.getAgeNanos() >= Freshness.GRACE_NANOS);
    }

    /** Whether some ticket is so close to making results stale that news of it must not wait for an idle cut. */
    public static boolean isPressing(Word word) {
        return word.getSpacesList().stream().anyMatch(space -> space.getAgeNanos() >= Freshness.GRACE_NANOS / 2);
    }

    /** This node has just heard from the leader. Those who have missed its cuts since then have told the voters. */
    public void onLed(long nowNanos) {
        ledNanos = nowNanos;
    }

    /** Takes whether the committed state knows this process, and not only an earlier one of its node. */
    public void onElected(boolean isAdmitted) {
        isFirstSinceStart = !isAdmitted;
        inherited = false;
        plannedNanos = ledNanos;
        hasMajority = false;
        speakers.values().removeIf(speaker -> ledNanos - speaker.arrivedNanos > SILENCE_NANOS);
    }

    /** Takes when the leader was last in touch with most members. */
    public void onMajority(long nanos) {
        majorityNanos = nanos;
        hasMajority = true;
    }

    /** Returns whether a cut should tell of it at once. */
    public boolean onWord(Word word, long nowNanos) {
        var process = new Speaking(word.getNode(), word.getIncarnation());
        Speaker before = speakers.get(process);
        if (before == null) {
            vanished.remove(Speaking.before(word));
            speakers.values().removeIf(speaker -> nowNanos - speaker.heardNanos > 2 * Freshness.LAPSE_NANOS);
        } else if (!before.assumed && word.getSaidNanos() - before.word.getSaidNanos() <= 0) {
            return false;
        }
        var next = new Speaker(word, nowNanos, false);
        next.late = before != null && before.late;
        next.failing = before != null && before.failing;
        speakers.put(process, next);
        return (!next.failing && isOverdue(word)) || (before != null && isPressing(before.word) && !isPressing(word));
    }

    /** A gateway that is heard, but says no word, makes results stale. */
    public void onSignOfLife(String gateway, long incarnation, long nowNanos) {
        Speaker speaker = speakers.get(new Speaking(gateway, incarnation));
        if (speaker != null && speaker.isAwaited(nowNanos)) {
            speaker.heardNanos = nowNanos;
        }
    }

    /**
     * Takes the cut's snapshot time, and fills in what the next leader needs.
     *
     * @param slowStandbys how long a word may have been on its way from each node that need not speak
     */
    public ClearNotice.Builder plan(
            ClusterState state, Map<String, Long> slowStandbys, ClearCommit.Builder commit, long time, long nowNanos) {
        if (inherited) {
            long deafNanos = Math.max(0, nowNanos - plannedNanos - LISTENING_NANOS);
            speakers.values().stream()
                    .filter(speaker -> deafNanos > 0 && speaker.isAwaited(plannedNanos))
                    .forEach(speaker -> speaker.heardNanos += Math.min(deafNanos, nowNanos - speaker.heardNanos));
        } else {
            inherit(state);
        }
        plannedNanos = nowNanos;
        ClearNotice.Builder notice = ClearNotice.newBuilder().setTime(time).setAllListed(true);
        speakers.values().forEach(speaker -> add(speaker, notice, commit, nowNanos));
        hasVictims = notice.getOverdue() && holdUpSeveralSenders();
        if (hasVictims) {
            notice.putAllUnlisted(Map.copyOf(Maps.transformValues(
                    notice.getUnlistedMap(),
                    space -> space.toBuilder().clearSender().build())));
        }
        if (!hasMajority) {
            // The last leader may have been cut off too, so this one clears no more than that did.
            notice.setAgeNanos(Math.max(notice.getAgeNanos(), MICROSECONDS.toNanos(time - clearedTime(state))));
        } else if (mayBeCutOff(nowNanos)) {
            notice.setAgeNanos(Math.max(notice.getAgeNanos(), nowNanos - majorityNanos));
        }
        long forgottenNanos = forgottenNanos(nowNanos);
        if (forgottenNanos > 0) {
            notice.setAgeNanos(Math.max(notice.getAgeNanos(), Freshness.LAPSE_NANOS))
                    .setOverdue(true);
            commit.setForgottenNanos(forgottenNanos);
        }
        lateStandbys.clear();
        slowStandbys.forEach((node, wayNanos) -> {
            notice.setAgeNanos(Math.max(notice.getAgeNanos(), wayNanos));
            if (wayNanos >= Freshness.GRACE_NANOS) {
                lateStandbys.add(node);
            }
        });
        notice.setAllListed(
                notice.getOverdue() && notice.getAllListed() && notice.getAgeNanos() < Freshness.GRACE_NANOS);
        commit.setTime(time - NANOSECONDS.toMicros(notice.getAgeNanos()));
        return notice;
    }

    /** Whether overdue writes wait at most nodes that have any, and come from several senders. Then the cluster is behind. */
    private boolean holdUpSeveralSenders() {
        List<Word> writing = speakers.values().stream()
                .map(speaker -> speaker.word)
                .filter(word -> word.getWrittenSpaces() != 0)
                .toList();
        List<Word> behind = writing.stream()
                .filter(word -> word.getOpenAgeNanos() >= Freshness.GRACE_NANOS)
                .toList();
        return 2 * behind.size() > writing.size()
                && behind.stream()
                                .flatMap(word -> word.getSpacesList().stream())
                                .filter(space -> space.getAgeNanos() >= Freshness.GRACE_NANOS)
                                .map(SpaceWord::getSender)
                                .distinct()
                                .count()
                        > 1;
    }

    private long forgottenNanos(long nowNanos) {
        if (vanished.isEmpty() || vanishedUntilNanos - nowNanos <= 0) {
            return forgottenUntilNanos - nowNanos;
        }
        return vanishedUntilNanos - nowNanos;
    }

    /** A node that has fallen silent may be with the majority, until that has answered again. */
    private boolean mayBeCutOff(long nowNanos) {
        return speakers.values().stream()
                .anyMatch(speaker -> !speaker.isAwaited(nowNanos)
                        && !speaker.word.getLast()
                        && majorityNanos - speaker.heardNanos < SILENCE_NANOS);
    }

    /** Whether late writes make this cut stale everywhere in each space that has writers. */
    public boolean leaveNothingFresh(ClearNotice notice) {
        long stale = notice.getUnlistedMap().entrySet().stream()
                .filter(space -> space.getValue().getAgeNanos() >= Freshness.GRACE_NANOS)
                .mapToLong(space -> bitOf(space.getKey()))
                .reduce(0, Masks::or);
        return stale != 0
                && speakers.values().stream().allMatch(speaker -> (speaker.word.getWrittenSpaces() & ~stale) == 0);
    }

    /** In {@code Word.written_spaces}. */
    static long bitOf(String space) {
        return 1L << space.hashCode();
    }

    /** Whether the gateway says that writes are stuck in it. One that gets no cuts hands its writes to the sieve instead. */
    public boolean sitsOnWrites(NodeRecord gateway) {
        Speaker speaker = speakers.get(Speaking.of(gateway));
        return speaker != null && speaker.word.getOpenAgeNanos() >= Silences.SEAL_NANOS / 2;
    }

    /** How old the gateway's oldest write without an answer may be at this time, or 0 if its last word told of none. */
    public long openNanos(NodeRecord gateway, long time, long nowNanos) {
        Speaker speaker = speakers.get(Speaking.of(gateway));
        return speaker == null || speaker.word.getOpenAgeNanos() == 0 || speaker.word.getWrittenSpaces() == 0
                ? 0
                : speaker.ageNanos(time, nowNanos) + speaker.word.getOpenAgeNanos();
    }

    /** The nodes that made the last cut stale. */
    public List<String> late() {
        return Stream.concat(
                        speakers.values().stream()
                                .filter(speaker -> speaker.late)
                                .map(speaker -> speaker.word.getNode()),
                        lateStandbys.stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** For each of those nodes and each space, who sent the oldest write there, if it has named itself. */
    public List<LateSender> lateSenders() {
        List<LateSender> senders = new ArrayList<>();
        for (Speaker speaker : speakers.values()) {
            speaker.word.getSpacesList().stream()
                    .filter(space ->
                            speaker.failing && !hasVictims && !space.getSender().isEmpty() && !space.getLimited())
                    .filter(space -> space.getAgeNanos() >= Freshness.GRACE_NANOS)
                    .forEach(space -> senders.add(LateSender.newBuilder()
                            .setSpace(space.getName())
                            .setName(space.getSender())
                            .build()));
        }
        return senders.stream().distinct().limit(MOST_NAMED).toList();
    }

    private static void add(Speaker speaker, ClearNotice.Builder notice, ClearCommit.Builder commit, long nowNanos) {
        boolean awaited = speaker.isAwaited(nowNanos);
        long wordAgeNanos = speaker.ageNanos(notice.getTime(), nowNanos);
        long ageNanos = awaited || speaker.leftWritesUnread(nowNanos) ? wordAgeNanos + speaker.word.getAgeNanos() : 0;
        notice.setAgeNanos(Math.max(notice.getAgeNanos(), ageNanos));
        speaker.failing = false;
        Word.Builder kept = null;
        for (SpaceWord space : speaker.word.getSpacesList()) {
            long leftNanos = space.getLeftNanos() - (nowNanos - speaker.arrivedNanos);
            if (awaited || leftNanos > 0) {
                long ownNanos = wordAgeNanos + space.getAgeNanos();
                String name = space.getName();
                notice.putAgesOfSpaces(name, Math.max(ownNanos, notice.getAgesOfSpacesOrDefault(name, 0)));
                addUnlisted(space, awaited, wordAgeNanos, notice);
                speaker.failing |= !space.getLimited() && ownNanos >= Freshness.GRACE_NANOS;
                kept = kept == null
                        ? commit.addWordsBuilder().mergeFrom(speaker.word).clearSpaces()
                        : kept;
                kept.addSpaces(space.toBuilder().setLeftNanos(Math.max(0, leftNanos)));
            }
        }
        speaker.late = speaker.failing || ageNanos >= Freshness.GRACE_NANOS;
        notice.setOverdue(notice.getOverdue() || speaker.late);
    }

    /** The list of a node that has fallen silent no longer follows its objects, and so counts for nothing. */
    private static void addUnlisted(SpaceWord space, boolean awaited, long wordAgeNanos, ClearNotice.Builder notice) {
        Unlisted own = awaited && space.hasUnlisted()
                ? space.getUnlisted()
                : Unlisted.newBuilder()
                        .setAgeNanos(space.getAgeNanos())
                        .setUnlistableAgeNanos(space.getAgeNanos())
                        .setSender(space.getSender())
                        .build();
        long ageNanos = wordAgeNanos + own.getAgeNanos();
        Unlisted.Builder all = notice.getUnlistedOrDefault(space.getName(), Unlisted.getDefaultInstance()).toBuilder()
                .addAllEditions(own.getEditionsList());
        all.setUnlistableAgeNanos(Math.max(all.getUnlistableAgeNanos(), wordAgeNanos + own.getUnlistableAgeNanos()));
        if (ageNanos >= all.getAgeNanos()) {
            all.setAgeNanos(ageNanos).setSender(own.getAgeNanos() == 0 ? space.getSender() : own.getSender());
        }
        notice.putUnlisted(space.getName(), all.build())
                .setAllListed(notice.getAllListed() && (space.getLimited() || ageNanos < Freshness.GRACE_NANOS));
    }

    private static long clearedTime(ClusterState state) {
        return state.commit().hasClear()
                ? state.commit().getClear().getTime()
                : state.commit().getSettled();
    }

    /**
     * A gateway that stops cleanly has drained first, and has handed its tickets over or noted them. The last ones to stop cannot
     * drain, so their heirs speak for them.
     */
    private void findVanished(List<NodeRecord> gateways) {
        vanished.clear();
        vanishedUntilNanos = plannedNanos + Freshness.LAPSE_NANOS;
        if (isFirstSinceStart && gateways.stream().map(Speaking::of).noneMatch(speakers::containsKey)) {
            gateways.stream()
                    .filter(gateway -> gateway.getDrain() == NodeRecord.Drain.NONE)
                    .map(Speaking::of)
                    .forEach(vanished::add);
            speakers.values().forEach(speaker -> vanished.remove(Speaking.before(speaker.word)));
        }
    }

    /** The last leader's words count as heard when that leader last was. */
    private void inherit(ClusterState state) {
        inherited = true;
        ClearCommit last = state.commit().getClear();
        forgottenUntilNanos = plannedNanos + last.getForgottenNanos();
        findVanished(state.configuration().gateways());
        last.getWordsList().forEach(word -> onWord(word, plannedNanos));
        for (NodeRecord gateway : state.configuration().gateways()) {
            Word word = Word.newBuilder()
                    .setNode(gateway.getPeer().getNode())
                    .setIncarnation(gateway.getPeer().getIncarnation())
                    .setSaidTime(clearedTime(state))
                    .build();
            speakers.putIfAbsent(
                    Speaking.of(gateway), new Speaker(word, state.commit().hasClear() ? plannedNanos : ledNanos, true));
        }
    }
}
