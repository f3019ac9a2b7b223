package io.starling.cluster.ledger;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Member;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.rows.IdBytes;
import io.starling.cluster.ledger.table.FollowedIds;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.wire.FollowOrders;
import io.starling.cluster.wire.FollowReport;
import io.starling.cluster.wire.FollowedId;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Sighting;
import java.util.ArrayList;
import java.util.HashMap;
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

    private final Env env;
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

    private record Subject(int key, ByteString id, Share share) implements FollowedIds.Listener {
        @Override
        public void onSighting(long snapshot, @Nullable Member member) {
            var sighting = Sighting.newBuilder().setKey(key).setSnapshot(snapshot);
            share.sightings.add((member == null ? sighting : sighting.setMember(member)).build());
        }

        void stop() {
            share.subjects--;
            if (!share.unstarted.remove(this)) {
                share.table.followed.drop(id, this);
            }
        }
    }

    private static final class Session {
        final long id;
        final Address gateway;
        final Map<Integer, Subject> subjects = new HashMap<>();
        final Map<Integer, Share> shares = new TreeMap<>();
        long orders;
        long reports;
        long through;
        long heardNanos;

        Session(FollowOrders first, Address gateway) {
            id = first.getSession();
            through = first.getFrom();
            this.gateway = gateway;
        }
    }

    FollowServer(Env env, ShardCopies copies) {
        this.env = env;
        this.copies = copies;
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
                subject.stop();
            }
        }
        report(session);
    }

    /** No copy is in the middle of a step. */
    void flush() {
        if (!sessions.isEmpty()) {
            List.copyOf(sessions.values()).forEach(this::report);
        }
    }

    private boolean follow(Session session, FollowedId id) {
        ShardCopy copy = copies.get(IdBytes.shard(id.getId().toByteArray()));
        if (copy != null) {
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
                || !session.shares.values().stream().allMatch(this::isKept)) {
            end(session);
            return;
        }
        var report = FollowReport.newBuilder();
        int bytes = 0;
        for (Share share : session.shares.values()) {
            if (share.copy.snapshot >= session.through) {
                share.unstarted.forEach(each -> share.table.followed.follow(each.id, share.copy.snapshot, each));
                share.unstarted.clear();
            }
            for (Sighting sighting : share.sightings) {
                report.addSightings(sighting);
                bytes += sighting.getSerializedSize();
                if (bytes >= Mail.ENOUGH_BYTES) {
                    send(session, report.setNumber(++session.reports));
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
        if (through > session.through || bytes > 0) {
            session.through = Math.max(session.through, through);
            send(session, report.setNumber(++session.reports).setThrough(session.through));
        }
    }

    private boolean isKept(Share share) {
        return share.copy.equals(copies.get(share.copy.shard)) && share.table.equals(share.copy.table);
    }

    private void end(Session session) {
        sessions.remove(session.id);
        session.subjects.values().forEach(Subject::stop);
        send(session, FollowReport.newBuilder());
    }

    private void send(Session session, FollowReport.Builder report) {
        Mail.send(env, session.gateway, LedgerMessage.newBuilder().setFollowReport(report.setSession(session.id)));
    }
}
