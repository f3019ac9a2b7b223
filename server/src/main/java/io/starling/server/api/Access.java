package io.starling.server.api;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.starling.model.BadInput;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Role;
import io.starling.server.api.guard.SiteGuard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The bearer tokens that a node accepts, and the other sites whose pages may call it. */
public final class Access implements Authority {
    private static final String SCHEME = "Bearer ";
    private static final Set<Role> ALL_ROLES = Set.copyOf(EnumSet.allOf(Role.class));

    /** The good tokens that a connection has shown, with the roles that they had then. */
    private static final AttributeKey<Map<String, Set<Role>>> SHOWN = AttributeKey.valueOf("shownTokens");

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
        return new Access(new TokenFile(file), Set.of());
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
    public Set<String> origins() {
        return origins;
    }

    @Override
    public Set<Role> rolesOf(@Nullable String authorization, Channel connection) {
        if (tokens == null) {
            return ALL_ROLES;
        } else if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return Set.of();
        }
        String token = authorization.substring(SCHEME.length()).strip();
        Set<Role> roles = tokens.rolesOf(token);
        if (!roles.isEmpty()) {
            if (connection.attr(SHOWN).get() == null) {
                connection.attr(SHOWN).setIfAbsent(new ConcurrentHashMap<>());
            }
            connection.attr(SHOWN).get().put(token, roles);
        }
        return roles;
    }

    /** Rises whenever the tokens change. */
    int version() {
        return tokens == null ? 0 : tokens.version();
    }

    /** Whether it has shown a token that has since lost a role, so that an open call may have no right to go on. */
    boolean isRevoked(Channel connection) {
        Map<String, Set<Role>> shown = connection.attr(SHOWN).get();
        TokenFile now = tokens;
        return now != null
                && shown != null
                && shown.entrySet().stream()
                        .anyMatch(old -> !now.rolesOf(old.getKey()).containsAll(old.getValue()));
    }
}
