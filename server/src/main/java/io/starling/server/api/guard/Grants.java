package io.starling.server.api.guard;

import com.google.common.hash.Hashing;
import io.starling.model.Limits;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whom one node lets in at one moment. It holds no token, so it may go to another node, and the time of a lookup tells
 * nothing of one.
 *
 * @param roles by {@link #digest}, or null if anyone may do anything
 * @param origins the other sites whose pages may call
 * @param connections its limit of those
 */
public record Grants(@Nullable Map<String, Caller> roles, Set<String> origins, int connections) {

    public Grants(@Nullable Map<String, Caller> roles, Set<String> origins) {
        this(roles, origins, Limits.CONNECTIONS);
    }

    public Grants upTo(int mostConnections) {
        return new Grants(roles, origins, mostConnections);
    }

    public static String digest(String token) {
        return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
    }

    public Caller callerOf(String digest) {
        return roles == null ? Caller.ANYBODY : roles.getOrDefault(digest, Caller.NOBODY);
    }
}
