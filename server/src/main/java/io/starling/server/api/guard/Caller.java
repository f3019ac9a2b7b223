package io.starling.server.api.guard;

import com.google.common.collect.Sets;
import io.starling.model.SpaceRules;
import java.util.EnumSet;
import java.util.Set;

/**
 * What a token allows, and where.
 *
 * @param space empty if the token names none
 */
public record Caller(Set<Role> roles, String space) {
    public static final Caller NOBODY = new Caller(Set.of(), "");
    public static final Caller ANYBODY = new Caller(Set.copyOf(EnumSet.allOf(Role.class)), "");

    public boolean has(Role role) {
        return roles.contains(role);
    }

    /** Where it is, unless it chooses. */
    public String home() {
        return space.isEmpty() ? SpaceRules.DEFAULT : space;
    }

    public boolean reaches(String name) {
        return has(Role.OPERATOR) || name.equals(home());
    }

    /** What is left where two nodes must both allow a call. */
    public Caller and(Caller other) {
        if (!reaches(other.home()) && !other.reaches(home())) {
            return NOBODY;
        }
        return new Caller(Sets.intersection(roles, other.roles).immutableCopy(), space.isEmpty() ? other.space : space);
    }

    /** Whether it may do all that the other may. */
    public boolean covers(Caller other) {
        return roles.containsAll(other.roles) && (has(Role.OPERATOR) || space.equals(other.space));
    }
}
