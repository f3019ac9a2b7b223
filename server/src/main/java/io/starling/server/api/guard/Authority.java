package io.starling.server.api.guard;

import io.netty.channel.Channel;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Says what a caller may do. */
public interface Authority {
    String SEND_A_TOKEN = "send the header 'Authorization: Bearer TOKEN'";

    /**
     * The caller with this {@code Authorization} header. It has no role if its token is missing or wrong. The connection
     * ends if the token loses any, or moves to another space.
     */
    Caller callerOf(@Nullable String authorization, Channel connection);

    /** Stands for a good token that the connection has shown. */
    String holderOf(Channel connection);

    /** Whether callers without a token may do anything. */
    boolean isOpen();

    /** Whether pages of this other site may call. */
    boolean allowsOrigin(String origin, Channel connection);

    /** Words for a caller who holds some roles, but not the one that is needed. */
    static String denial(Set<Role> held, Role needed) {
        return held.isEmpty()
                ? "the token is missing or wrong; " + SEND_A_TOKEN
                : "this needs a token with the role "
                        + (needed == Role.OPERATOR
                                ? "admin, and without a space"
                                : needed.name().toLowerCase(Locale.ROOT));
    }
}
