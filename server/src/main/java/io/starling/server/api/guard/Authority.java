package io.starling.server.api.guard;

import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Says what a caller may do. */
public interface Authority {
    /** The roles of a caller with this {@code Authorization} header. None if its token is missing or wrong. */
    Set<Role> rolesOf(@Nullable String authorization);

    /** Whether callers without a token may do anything. */
    default boolean isOpen() {
        return !rolesOf(null).isEmpty();
    }

    /** Words for a caller who holds some roles, but not the one that is needed. */
    static String denial(Set<Role> held, Role needed) {
        return held.isEmpty()
                ? "the token is missing or wrong; send the header 'Authorization: Bearer TOKEN'"
                : "this needs a token with the role " + needed.name().toLowerCase(Locale.ROOT);
    }
}
