package io.starling.server.api;

import com.google.common.collect.Sets;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.starling.cluster.port.AdminPort;
import io.starling.model.BadInput;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Caller;
import io.starling.server.api.guard.Grants;
import io.starling.server.api.guard.SiteGuard;
import io.starling.server.api.standby.LinkEnd;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The bearer tokens that a node accepts, and the other sites whose pages may call it. A caller whom a node that stands by
 * has passed here gets only what both nodes grant.
 */
public final class Access implements Authority {
    private static final String SCHEME = "Bearer ";

    /** The digests of the good tokens that a connection has shown, with all that they allowed at such a time. */
    private static final AttributeKey<Map<String, Set<Caller>>> SHOWN = AttributeKey.valueOf("shownTokens");

    private final @Nullable TokenFile tokens;
    private final Set<String> origins;

    private Access(@Nullable TokenFile tokens, Set<String> origins) {
        this.tokens = tokens;
        this.origins = origins;
    }

    /** Anyone who can reach the port may do anything. */
    public static Access open() {
        return new Access(null, Set.of());
    }

    /** Throws {@link BadInput} for a bad line. */
    public static Access fromFile(Path file) throws IOException {
        return new Access(new TokenFile(file, System::nanoTime), Set.of());
    }

    /** Throws {@link BadInput} for one that is no origin. */
    public Access withOrigins(List<String> allowed) {
        return new Access(tokens, allowed.stream().map(SiteGuard::checkedOrigin).collect(Collectors.toSet()));
    }

    @Override
    public boolean isOpen() {
        return tokens == null;
    }

    @Override
    public boolean allowsOrigin(String origin, Channel connection) {
        Grants passer = LinkEnd.grantsOf(connection);
        return origins.contains(origin) && (passer == null || passer.origins().contains(origin));
    }

    @Override
    public Caller callerOf(@Nullable String authorization, Channel connection) {
        if (tokens == null && LinkEnd.grantsOf(connection) == null) {
            return Caller.ANYBODY;
        }
        String digest = authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? Grants.digest(authorization.substring(SCHEME.length()).strip())
                : "";
        Caller caller = ofDigest(digest, connection);
        // Where both nodes are open, any text passes for a token, and none can be revoked.
        if (caller.roles().isEmpty() || !ofDigest("", connection).roles().isEmpty()) {
            return caller;
        }
        if (connection.attr(SHOWN).get() == null) {
            connection.attr(SHOWN).setIfAbsent(new ConcurrentHashMap<>());
        }
        connection
                .attr(SHOWN)
                .get()
                .merge(
                        digest,
                        Set.of(caller),
                        (old, now) -> Sets.union(old, now).immutableCopy());
        // The look for revoked tokens may have passed this connection by since the first line.
        return caller.and(ofDigest(digest, connection));
    }

    @Override
    public String holderOf(Channel connection) {
        Map<String, Set<Caller>> shown = connection.attr(SHOWN).get();
        return shown == null ? "" : shown.keySet().stream().findAny().orElse("");
    }

    /** Keeps looking at the tokens file, until the result is shut down, and complains of its faults. */
    public ScheduledExecutorService reportTo(AdminPort admin) {
        var timer = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("tokens", true));
        Runnable look = () -> admin.complain(
                Optional.ofNullable(tokens).flatMap(TokenFile::complaint).orElse(""));
        var unused = timer.scheduleWithFixedDelay(look, 0, TokenFile.PERIOD_NANOS, TimeUnit.NANOSECONDS);
        return timer;
    }

    Grants grants() {
        return new Grants(tokens == null ? null : tokens.roles(), origins);
    }

    /** Rises whenever the tokens change. */
    int version() {
        return tokens == null ? 0 : tokens.version();
    }

    /** Whether it has shown a token that has since lost a role, so that an open call may have no right to go on. */
    boolean isRevoked(Channel connection) {
        Map<String, Set<Caller>> shown = connection.attr(SHOWN).get();
        return shown != null
                && shown.entrySet().stream()
                        .anyMatch(old -> !old.getValue().stream().allMatch(ofDigest(old.getKey(), connection)::covers));
    }

    private Caller ofDigest(String digest, Channel connection) {
        Grants passer = LinkEnd.grantsOf(connection);
        Caller here = grants().callerOf(digest);
        return passer == null ? here : here.and(passer.callerOf(digest));
    }
}
