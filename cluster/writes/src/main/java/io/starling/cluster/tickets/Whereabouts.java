package io.starling.cluster.tickets;

import io.starling.api.v1.Member;
import io.starling.cluster.follows.Followed;
import io.starling.cluster.follows.Follows;
import io.starling.model.geo.Place;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a spot wherever the object of a late write is, snapshot by snapshot, since other writes may move it. For the snapshots at
 * which that is not known, its space has a spot that is anywhere.
 */
final class Whereabouts {
    private record Name(int space, String id) {}

    private final class Subject implements Followed.Listener {
        final Name name;
        final TreeSet<LateWrite> writes = new TreeSet<>(LateWrite.OLDEST_FIRST);
        final Followed object;
        Bulletins.@Nullable Spot spot;
        boolean known;

        Subject(Name name) {
            this.name = name;
            object = follows.follow(name.space, name.id, this);
        }

        @Override
        public void onSighting(Followed sighted, @Nullable Member before) {
            changed.add(this);
            Member now = sighted.member();
            if (known || (now != null && !writes.isEmpty() && writes.first().isReachedBy(now))) {
                onChange.accept(writes);
            }
            knownSubjects += known ? 0 : 1;
            known = true;
        }

        @Override
        public void onLost() {
            knownSubjects -= known ? 1 : 0;
            known = false;
            doubt(this);
        }

        @Override
        public void onRefused(String node) {}
    }

    /** One space's objects whose places are not known. */
    private static final class Unknown {
        final Set<Subject> subjects = new LinkedHashSet<>();
        Bulletins.@Nullable Spot spot;
    }

    private final Follows follows;
    private final Bulletins bulletins;
    private final Consumer<Collection<LateWrite>> onChange;
    private final Map<Name, Subject> subjects = new HashMap<>();
    private final Map<Integer, Unknown> unknown = new TreeMap<>();
    private final Set<Subject> changed = new LinkedHashSet<>();
    private int knownSubjects;
    private boolean lessUnknown;
    private long removedBy;

    /** @param onChange takes the writes of an object that has changed, oldest first */
    Whereabouts(Follows follows, Bulletins bulletins, Consumer<Collection<LateWrite>> onChange) {
        this.follows = follows;
        this.bulletins = bulletins;
        this.onChange = onChange;
    }

    void add(LateWrite write) {
        Subject subject = subjects.computeIfAbsent(new Name(write.space, write.id), Subject::new);
        subject.writes.add(write);
        if (subject.writes.first().equals(write)) {
            doubt(subject); // Its earlier places have no spots, or younger ones.
            changed.add(subject);
        }
    }

    /** The snapshots from this one on need no spot for the write. It must be no later than {@link #through}. */
    void remove(LateWrite write, long snapshot) {
        removedBy = Math.max(removedBy, snapshot);
        Subject subject = subjects.get(new Name(write.space, write.id));
        if (subject != null && subject.writes.remove(write)) {
            changed.add(subject);
        }
    }

    /** The spots are complete up to this snapshot. */
    long through() {
        return knownSubjects == 0 ? Long.MAX_VALUE : follows.published();
    }

    /** Brings the spots up to date. */
    void review() {
        follows.publishRefusals();
        follows.publish(snapshot -> moveSpots());
        moveSpots();
        unknown.values().removeIf(all -> all.subjects.isEmpty() && narrow(all));
    }

    /** Dates the spots that are anywhere by the objects that are still unknown, which takes a look at each. */
    void onTick() {
        if (lessUnknown) {
            lessUnknown = false;
            unknown.values().removeIf(this::narrow);
        }
    }

    private long endedBy() {
        return Math.max(follows.published(), removedBy);
    }

    private void moveSpots() {
        List<Subject> some = new ArrayList<>(changed);
        changed.clear();
        for (Subject subject : some) {
            Member member = subject.known && !subject.writes.isEmpty() ? subject.object.member() : null;
            long place = member == null ? Bulletins.ANYWHERE : Place.of(member.getLonE7(), member.getLatE7());
            Bulletins.Spot before = subject.spot;
            if (member == null
                    || before == null
                    || before.place() != place
                    || !before.write().equals(subject.writes.first())) {
                bulletins.end(before, endedBy());
                subject.spot = member == null ? null : bulletins.begin(place, subject.writes.first());
            }
            Unknown others = unknown.get(subject.name.space);
            lessUnknown |= others != null;
            if (others != null && (subject.known || subject.writes.isEmpty())) {
                others.subjects.remove(subject);
            }
            if (subject.writes.isEmpty()) {
                subjects.remove(subject.name);
                follows.drop(subject.object, subject);
                knownSubjects -= subject.known ? 1 : 0;
            }
        }
    }

    private void doubt(Subject subject) {
        if (!subject.writes.isEmpty()) {
            Unknown all = unknown.computeIfAbsent(subject.name.space, space -> new Unknown());
            all.subjects.add(subject);
            if (all.spot == null || LateWrite.OLDEST_FIRST.compare(subject.writes.first(), all.spot.write()) < 0) {
                replaceSpot(all, subject.writes.first());
            }
        }
    }

    /** Returns whether all are known. */
    private boolean narrow(Unknown all) {
        LateWrite oldest = all.subjects.stream()
                .map(subject -> subject.writes.first())
                .min(LateWrite.OLDEST_FIRST)
                .orElse(null);
        if (all.spot == null || !all.spot.write().equals(oldest)) {
            replaceSpot(all, oldest);
        }
        return oldest == null;
    }

    private void replaceSpot(Unknown all, @Nullable LateWrite oldest) {
        bulletins.end(all.spot, endedBy());
        all.spot = oldest == null ? null : bulletins.begin(Bulletins.ANYWHERE, oldest);
    }
}
