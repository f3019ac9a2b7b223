package io.starling.cluster.ledger;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Member;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.table.FollowedIds;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.wire.FollowOrders;
import io.starling.cluster.wire.FollowReport;
import io.starling.cluster.wire.FollowedId;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Sighting;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves gateways' queries by id, as {@code follow.proto} describes. */
final class FollowServer {
    private static final long ABANDONED_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** How far a session's reports may be ahead of what the gateway has confirmed. */
    private static final long WINDOW_BYTES = 2 << 20;

    /** A few milliseconds' work, since the writes wait for it. */
    private static final int STARTS_PER_REPORT = 2_000;

    private static final int STOPS_PER_FLUSH = 4_000;

    /** Beside two for each of its ids. A session with more sightings waiting is cheaper to begin anew. */
    private static final int MOST_WAITING_SIGHTINGS = 20_000;

    private static final int ROOM_PARTS = 4;
    private static final int SUBJECT_BYTES = 500;
    private static final int LARGE_SESSION_IDS = 10_000;

    private final Env env;
    private final QueryRoom room;

    /** Those that nobody wants any more, and that their tables still follow. */
    private final ArrayDeque<Subject> unwanted = new ArrayDeque<>();

    private final ShardCopies copies;
    private final Map<Long, Session> sessions = new LinkedHashMap<>();

    /** What a session follows in one copy. Only the thread that steps the copy adds sightings. */
    private static final class Share {
        final ShardCopy copy;
        final Table table;
        final Set<Subject> unstarted = new LinkedHashSet<>();
        final List<Sighting> sightings = new ArrayList<>();
        int subjects;

        Share(ShardCopy copy) {
            this.copy = copy;
            table = copy.table;
        }
    }

    private static final class Subject implements FollowedIds.Listener {
        final int key;
        final ByteString id;
        final Share share;
        boolean wanted = true;

        Subject(int key, ByteString id, Share share) {
            this.key = key;
            this.id = id;
            this.share = share;
        }

        @Override
        public void onSighting(long snapshot, @Nullable Member member, ByteString labels) {
            if (wanted) {
                var sighting =
                        Sighting.newBuilder().setKey(key).setSnapshot(snapshot).setLabels(labels);
                share.sightings.add((member == null ? sighting : sighting.setMember(member)).build());
            }
        }
    }

    private static final class Session {
        final long id;
        final Address gateway;
        final Map<Integer, Subject> subjects = new HashMap<>();
        final Map<Integer, Share> shares = new TreeMap<>();
        final List<Integer> refused = new ArrayList<>();
        final ArrayDeque<FollowReport> unsent = new ArrayDeque<>();
        long unsentSightings;
        long sentBytes;
        long heardBytes;
        long orders;
        long reports;
        long through;
        long heardNanos;

        Session(FollowOrders first, Address gateway) {
            id = first.getSession();
            through = first.getFrom();
            this.gateway = gateway;
        }

        boolean hasWindow() {
            return sentBytes - heardBytes < WINDOW_BYTES;
        }
    }

    FollowServer(Env env, ShardCopies copies) {
        this.env = env;
        this.copies = copies;
        room = new QueryRoom(env.room(), env.room().limitBytes() / ROOM_PARTS);
    }

    void onOrders(Address from, FollowOrders orders) {
        Session session = sessions.computeIfAbsent(orders.getSession(), id -> new Session(orders, from));
        session.heardNanos = env.nanos();
        if (orders.getNumber() <= session.orders) {
            return;
        }
        if (orders.getEnd()
                || orders.getNumber() != ++session.orders
                || !orders.getFollowList().stream().allMatch(id -> follow(session, id))) {
            end(session);
            return;
        }
        for (int key : orders.getDropList()) {
            Subject subject = session.subjects.remove(key);
            if (subject != null) {
                stop(subject);
            }
        }
        session.heardBytes = orders.getHeardBytes();
        report(session);
    }

    /** No copy is in the middle of a step. */
    void flush() {
        for (int left = STOPS_PER_FLUSH; left > 0 && !unwanted.isEmpty(); left--) {
            Subject subject = unwanted.remove();
            subject.share.table.followed.drop(subject.id, subject);
            room.charge(-SUBJECT_BYTES);
        }
        if (!sessions.isEmpty()) {
            List.copyOf(sessions.values()).forEach(this::report);
        }
    }

    private boolean follow(Session session, FollowedId id) {
        ShardCopy copy = copies.get(IdBytes.shard(id.getId().toByteArray()));
        if (copy != null && !room.fits(SUBJECT_BYTES, session.subjects.size() > LARGE_SESSION_IDS)) {
            session.refused.add(id.getKey());
        } else if (copy != null) {
            room.charge(SUBJECT_BYTES);
            Share share = session.shares.computeIfAbsent(copy.shard, shard -> new Share(copy));
            var subject = new Subject(id.getKey(), id.getId(), share);
            session.subjects.put(subject.key, subject);
            share.unstarted.add(subject);
            share.subjects++;
        }
        return copy != null;
    }

    private void report(Session session) {
        session.shares.values().removeIf(share -> share.subjects == 0);
        if (env.nanos() - session.heardNanos > ABANDONED_NANOS
                || session.unsentSightings > MOST_WAITING_SIGHTINGS + 2L * session.subjects.size()
                || !session.shares.values().stream().allMatch(this::isKept)) {
            end(session);
            return;
        }
        if (session.unsent.isEmpty() && session.hasWindow()) {
            startSome(session);
        }
        gather(session);
        while (!session.unsent.isEmpty() && session.hasWindow()) {
            FollowReport report = session.unsent.remove();
            session.unsentSightings -= report.getSightingsCount();
            session.sentBytes += report.getSerializedSize();
            send(session, report);
        }
    }

    private static void startSome(Session session) {
        int starts = 0;
        int bytes = 0;
        for (Share share : session.shares.values()) {
            if (share.unstarted.isEmpty() || share.copy.snapshot < session.through) {
                continue;
            }
            for (Iterator<Subject> each = share.unstarted.iterator(); each.hasNext(); ) {
                Subject subject = each.next();
                each.remove();
                share.table.followed.follow(subject.id, share.copy.snapshot, subject);
                bytes += share.sightings.get(share.sightings.size() - 1).getSerializedSize();
                if (++starts == STARTS_PER_REPORT || bytes >= Mail.ENOUGH_BYTES) {
                    return;
                }
            }
        }
    }

    /** Turns the sightings into reports. */
    private static void gather(Session session) {
        var report = FollowReport.newBuilder();
        int bytes = 0;
        for (Share share : session.shares.values()) {
            for (Sighting sighting : share.sightings) {
                report.addSightings(sighting);
                bytes += sighting.getSerializedSize();
                if (bytes >= Mail.ENOUGH_BYTES) {
                    enqueue(session, report);
                    report.clear();
                    bytes = 0;
                }
            }
            share.sightings.clear();
        }
        long through = session.shares.values().stream()
                .mapToLong(share -> share.copy.snapshot)
                .min()
                .orElse(0);
        if (through > session.through || bytes > 0 || !session.refused.isEmpty()) {
            session.through = Math.max(session.through, through);
            enqueue(session, report.setThrough(session.through).addAllRefused(session.refused));
            session.refused.clear();
        }
    }

    private static void enqueue(Session session, FollowReport.Builder report) {
        session.unsent.add(
                report.setSession(session.id).setNumber(++session.reports).build());
        session.unsentSightings += report.getSightingsCount();
    }

    private boolean isKept(Share share) {
        return share.copy.equals(copies.get(share.copy.shard)) && share.table.equals(share.copy.table);
    }

    private void end(Session session) {
        sessions.remove(session.id);
        session.subjects.values().forEach(this::stop);
        send(session, FollowReport.newBuilder().setSession(session.id).build());
    }

    private void stop(Subject subject) {
        subject.wanted = false;
        subject.share.subjects--;
        if (subject.share.unstarted.remove(subject)) {
            room.charge(-SUBJECT_BYTES);
        } else {
            unwanted.add(subject);
        }
    }

    private void send(Session session, FollowReport report) {
        Mail.send(env, session.gateway, LedgerMessage.newBuilder().setFollowReport(report));
    }
}
