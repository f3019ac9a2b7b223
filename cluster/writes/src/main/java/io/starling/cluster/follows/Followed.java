package io.starling.cluster.follows;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Member;
import io.starling.cluster.rows.IdBytes;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One object that a gateway follows, as of the last snapshot that {@link Follows} has published. */
public final class Followed {
    /** No callback may call {@link Follows}. */
    public interface Listener {
        /** Its first state has come, or a new one. */
        void onSighting(Followed object, @Nullable Member before);

        /** Its state holds no further than the last published snapshot, and a first one will come again. */
        void onLost();

        /** Its ledger node has no memory for it, so the listener must drop it before the next publishing. */
        void onRefused(String node);
    }

    final String id;

    /** With the prefix of its space. */
    final ByteString storedId;

    final int shard;
    final Set<Listener> listeners = new LinkedHashSet<>(2);

    /** It gets another in each session. */
    int key;

    /** Whether its session's node has said anything of it, and whether its first state has been published. */
    boolean answered;

    boolean known;

    @Nullable
    FollowSession session;

    @Nullable
    Member member;

    Followed(String id, ByteString storedId) {
        this.id = id;
        this.storedId = storedId;
        shard = IdBytes.shard(storedId.toByteArray());
    }

    public boolean isKnown() {
        return known;
    }

    /** Null if it is absent. */
    public @Nullable Member member() {
        return member;
    }
}
