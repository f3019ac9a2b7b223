package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.cuts.Lease;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Distance;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.NodeRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Whom the leader polls and when, who has answered, and so whether it is in touch with a majority. */
public final class Roll {
    /** The polls of a large cluster are spread out, so that they take a bounded part of the leader's time. */
    private static final long NANOS_PER_POLL = MICROSECONDS.toNanos(400);

    private static final long LEAST_PERIOD_NANOS = MILLISECONDS.toNanos(200);
    private static final long MOST_PERIOD_NANOS = MILLISECONDS.toNanos(400);
    private static final long FORGET_NANOS = SECONDS.toNanos(10);
    /** Up to this round trip, the cuts alone keep a {@link Lease} going. */
    private static final long NEAR_NANOS = MILLISECONDS.toNanos(50);

    private final Configuration configuration;
    private final RandomGenerator random;
    private final long term;
    private final Map<String, Contact> contacts = new LinkedHashMap<>();

    /** Silence counts from here at the earliest, since before that the leader may have been the one that was away. */
    private long listeningNanos;

    private long reviewedNanos;

    public Roll(Configuration configuration, RandomGenerator random, long term, long nowNanos) {
        this.configuration = configuration;
        this.random = random;
        this.term = term;
        listeningNanos = nowNanos;
        reviewedNanos = nowNanos;
    }

    public void onHeartbeat(String node, Heartbeat beat, long nowNanos) {
        Contact contact = contact(node, nowNanos);
        contact.onHeartbeat(beat, beat.getTerm() == term, nowNanos);
        if (beat.getTerm() != term) {
            contact.pollNanos = nowNanos;
        }
    }

    /** Takes on what the other has heard, and shares nothing with it that changes. So another thread can then read this one. */
    public void copy(Roll other) {
        contacts.clear();
        other.contacts.forEach((node, contact) -> contacts.put(node, contact.clone()));
        listeningNanos = other.listeningNanos;
    }

    /** The nodes to poll now: of the members, these others, and whoever has asked to join. */
    public List<String> takeDue(Collection<String> others, long nowNanos) {
        others.forEach(node -> contact(node, nowNanos));
        List<String> due = new ArrayList<>();
        contacts.entrySet()
                .removeIf(entry -> nowNanos - entry.getValue().pollNanos >= 0
                        && configuration.member(entry.getKey()) == null
                        && !others.contains(entry.getKey())
                        && nowNanos - entry.getValue().heardNanos() > FORGET_NANOS);
        contacts.forEach((node, contact) -> {
            if (nowNanos - contact.pollNanos >= 0) {
                contact.pollNanos = nowNanos + periodNanos() - random.nextLong(periodNanos() / 4);
                due.add(node);
            }
        });
        return due;
    }

    public void onReconfigured(long nowNanos) {
        configuration.members().forEach(member -> contact(Configuration.name(member), nowNanos));
    }

    /** What has been heard from the process that is the member of this name. */
    public Optional<Contact> of(String node) {
        return heardFrom(node)
                .filter(contact -> configuration.isMember(contact.node().getPeer()));
    }

    public Optional<Contact> of(NodeRecord member) {
        return of(Configuration.name(member));
    }

    /** What has been heard from the newest process of this name, member or not. */
    public Optional<Contact> heardFrom(String node) {
        return Optional.ofNullable(contacts.get(node))
                .filter(contact -> contact.beat().hasNode());
    }

    public boolean keepsCrashing(NodeRecord node) {
        return heardFrom(Configuration.name(node))
                .filter(Contact::keepsCrashing)
                .isPresent();
    }

    /** Whether the member has closed its port, and is to keep it so. */
    public boolean isWithdrawn(NodeRecord member) {
        return member.getWithdrawn()
                && of(member).filter(contact -> contact.beat().getWithdrawn()).isPresent();
    }

    /** The processes that have answered lately, members or not. */
    public List<Contact> answering(long nowNanos) {
        return contacts.values().stream()
                .filter(contact -> contact.hasAnsweredSince(nowNanos - Lease.TERM_NANOS))
                .toList();
    }

    /**
     * When the leader was last in touch with a majority. Those that wait to join count too, since only a majority can
     * admit them. A drained node counts only while it answers, since it may be switched off at any time. A call also tells that the leader's own thread is running.
     *
     * @param leastSize the size of which it needs a majority, even if the cluster is smaller by now
     */
    public OptionalLong majorityNanos(int leastSize, long nowNanos) {
        LongStream.Builder ages = LongStream.builder();
        int counted = 0;
        for (Map.Entry<String, Contact> entry : contacts.entrySet()) {
            NodeRecord member = configuration.member(entry.getKey());
            Contact contact = entry.getValue();
            boolean answering = contact.hasAnsweredSince(nowNanos - Lease.TERM_NANOS);
            if (member != null && member.getLeaving()) {
                continue;
            }
            if (answering || (member != null && !configuration.hasLeft(member))) {
                counted++;
                if (answering) {
                    ages.add(nowNanos - contact.answeredNanos());
                }
            }
        }
        OptionalLong age =
                ages.build().sorted().skip(Math.max(counted, leastSize) / 2).findFirst();
        if (age.isEmpty() || nowNanos - reviewedNanos > LEAST_PERIOD_NANOS) {
            listeningNanos = nowNanos;
        }
        reviewedNanos = nowNanos;
        return age.isPresent() ? OptionalLong.of(nowNanos - age.getAsLong()) : age;
    }

    /** How long the node has been overdue. */
    public long silentNanos(String node, long nowNanos) {
        Contact contact = contacts.get(node);
        long sinceNanos = contact != null && contact.hasAnsweredSince(listeningNanos - periodNanos())
                ? contact.answeredNanos() + periodNanos()
                : listeningNanos;
        return Math.max(0, nowNanos - sinceNanos);
    }

    /**
     * For each node that stands by and is heard, but slowly: how long the word of its first ticket may take. Nobody waits for
     * such a node, as all do for a gateway. A shorter delay than a poll's period fits into the time that a retry has.
     */
    public Map<String, Long> slowStandbys(long nowNanos) {
        Map<String, Long> slow = new LinkedHashMap<>();
        contacts.forEach((node, contact) -> {
            if (contact.lastingTripNanos() > LEAST_PERIOD_NANOS && nowNanos - contact.heardNanos() < Lease.TERM_NANOS) {
                NodeRecord member = configuration.member(node);
                if (!contact.node().getApi().isEmpty()
                        && (member == null || (member.getDuty() == NodeRecord.Duty.STANDBY && !isWithdrawn(member)))) {
                    slow.put(node, contact.lastingTripNanos());
                }
            }
        });
        return slow;
    }

    /** The leader's distance from most members of a cluster of this size, as far as they answer. Near is 0. */
    public Distance distance(int size, long nowNanos) {
        int majority = size / 2 + 1;
        long tripNanos = answering(nowNanos).stream()
                .mapToLong(Contact::lastingTripNanos)
                .sorted()
                .limit(majority)
                .filter(nanos -> nanos > NEAR_NANOS)
                .max()
                .orElse(0);
        return Distance.newBuilder()
                .setMajority(majority)
                .setTripNanos(tripNanos)
                .build();
    }

    /** A gateway's distance, given the leader's, unless both are near. */
    public Optional<Distance> distanceOf(String node, Distance ofLeader) {
        long tripNanos = Math.max(
                ofLeader.getTripNanos(), of(node).map(Contact::lastingTripNanos).orElse(0L));
        return tripNanos > NEAR_NANOS
                ? Optional.of(ofLeader.toBuilder().setTripNanos(tripNanos).build())
                : Optional.empty();
    }

    /** How long most nodes take to answer. */
    long usualRoundTripNanos() {
        long[] times = contacts.values().stream()
                .filter(Contact::hasAnswered)
                .mapToLong(Contact::roundTripNanos)
                .sorted()
                .toArray();
        return times.length == 0 ? 0 : times[(times.length - 1) / 2];
    }

    private long periodNanos() {
        return Math.max(LEAST_PERIOD_NANOS, Math.min(MOST_PERIOD_NANOS, NANOS_PER_POLL * contacts.size()));
    }

    private Contact contact(String node, long nowNanos) {
        return contacts.computeIfAbsent(node, name -> new Contact(nowNanos));
    }
}
