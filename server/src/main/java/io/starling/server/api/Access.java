package io.starling.server.api;

import com.google.common.base.Splitter;
import io.starling.model.BadInput;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The bearer tokens that a node accepts. */
public final class Access implements Authority {
    private static final String SCHEME = "Bearer ";
    private static final Pattern TOKEN = Pattern.compile("[!-~]{16,512}");

    @SuppressWarnings("ArrayRecordComponent") // Grants are never compared as records.
    private record Grant(byte[] token, Set<Role> roles) {}

    private final List<Grant> grants;
    private final Set<Role> ofAnyone;

    private Access(List<Grant> grants, Set<Role> ofAnyone) {
        this.grants = grants;
        this.ofAnyone = ofAnyone;
    }

    /** Anyone who can reach the port may do anything. */
    public static Access open() {
        return new Access(List.of(), EnumSet.allOf(Role.class));
    }

    /**
     * Reads lines such as {@code read,write TOKEN}. Blank lines and those that start with {@code #} are skipped.
     *
     * @throws BadInput for a bad line, which it does not quote since it may hold a secret
     */
    public static Access fromFile(Path file) throws IOException {
        List<Grant> grants = new ArrayList<>();
        List<String> lines = Files.readAllLines(file);
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).strip();
            if (!line.isEmpty() && !line.startsWith("#")) {
                grants.add(grant(line, file + ", line " + (i + 1)));
            }
        }
        if (grants.isEmpty()) {
            throw BadInput.of("%s holds no token; add a line such as 'read,write TOKEN'", file);
        }
        return new Access(grants, Set.of());
    }

    private static Grant grant(String line, String where) {
        List<String> words = Splitter.onPattern("\\s+").splitToList(line);
        if (words.size() != 2) {
            throw BadInput.of("%s: write the roles, a space and the token, as in 'read,write TOKEN'", where);
        }
        Set<Role> roles = EnumSet.of(Role.STATUS);
        for (String role : Splitter.on(',').split(words.get(0))) {
            switch (role) {
                case "read" -> roles.add(Role.READ);
                case "write" -> roles.add(Role.WRITE);
                case "admin" -> roles.addAll(EnumSet.allOf(Role.class));
                default -> throw BadInput.of("%s: the roles come first, and are read, write and admin", where);
            }
        }
        if (!TOKEN.matcher(words.get(1)).matches()) {
            throw BadInput.of("%s: a token has 16 to 512 printable ASCII characters", where);
        }
        return new Grant(words.get(1).getBytes(StandardCharsets.UTF_8), roles);
    }

    @Override
    public Set<Role> rolesOf(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return ofAnyone;
        }
        byte[] offered = authorization.substring(SCHEME.length()).strip().getBytes(StandardCharsets.UTF_8);
        Set<Role> roles = EnumSet.noneOf(Role.class);
        roles.addAll(ofAnyone);
        for (Grant grant : grants) {
            // The time of this comparison depends on its first argument's length alone.
            if (MessageDigest.isEqual(offered, grant.token())) {
                roles.addAll(grant.roles());
            }
        }
        return roles;
    }
}
