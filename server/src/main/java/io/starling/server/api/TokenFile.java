package io.starling.server.api;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.starling.model.BadInput;
import io.starling.model.SpaceRules;
import io.starling.server.api.guard.Caller;
import io.starling.server.api.guard.Grants;
import io.starling.server.api.guard.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lines such as {@code read,write TOKEN} or {@code read TOKEN space=NAME}, read again when they have changed. Blank lines and those that start with {@code #}
 * are skipped. No error quotes a line, since it may hold a secret. Any thread may call.
 */
final class TokenFile {
    private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);
    private static final Pattern TOKEN = Pattern.compile("[!-~]{16,512}");

    /** Between two looks. A file that changed more recently may be half written, and must show the same twice. */
    private static final long PERIOD_MS = 500;

    private static final String SPACE = "space=";

    private final Path file;
    private volatile Map<String, Caller> grants;
    private volatile boolean hasSpaces;
    private volatile int version;
    private volatile long lookedNanos = System.nanoTime();
    private List<String> taken;
    private List<String> seen;
    private volatile String complaint = "";

    /** Throws {@link BadInput} for a bad line. */
    TokenFile(Path file) throws IOException {
        this.file = file;
        taken = read(file);
        seen = taken;
        adopt(taken);
    }

    /** Rises whenever the tokens change. */
    int version() {
        if (System.nanoTime() - lookedNanos >= TimeUnit.MILLISECONDS.toNanos(PERIOD_MS)) {
            lookedNanos = System.nanoTime();
            look();
        }
        return version;
    }

    /** By each token's {@link Grants#digest}. */
    Map<String, Caller> roles() {
        version();
        return grants;
    }

    boolean hasSpaces() {
        return hasSpaces;
    }

    private void adopt(List<String> lines) {
        Map<String, Caller> parsed = parse(lines);
        hasSpaces = parsed.values().stream().anyMatch(caller -> !caller.space().isEmpty());
        grants = parsed;
    }

    Optional<String> complaint() {
        version();
        return Optional.of(complaint).filter(text -> !text.isEmpty());
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only this method writes it.
    private synchronized void look() {
        try {
            List<String> lines = read(file);
            boolean settled = lines.equals(seen)
                    || Files.getLastModifiedTime(file).toMillis() < System.currentTimeMillis() - PERIOD_MS;
            seen = lines;
            if (settled && !lines.equals(taken)) {
                adopt(lines);
                taken = lines;
                version++;
                LOG.info("Read {} tokens from {}", grants.size(), file);
            }
            complaint = settled ? "" : complaint;
        } catch (IOException | BadInput failure) {
            String cause = failure instanceof BadInput
                    ? String.valueOf(failure.getMessage())
                    : file + " cannot be read (" + failure.getClass().getSimpleName() + ")";
            if (!cause.equals(complaint)) {
                complaint = cause;
                LOG.warn("Keeping the earlier tokens, since their file cannot be used: {}", complaint);
            }
        }
    }

    /** A comment may be in any encoding. */
    private static List<String> read(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .lines()
                .toList();
    }

    private Map<String, Caller> parse(List<String> lines) {
        Map<String, Caller> parsed = new HashMap<>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).strip();
            if (!line.isEmpty() && !line.startsWith("#")) {
                grant(line, file + ", line " + (i + 1), parsed);
            }
        }
        if (parsed.isEmpty()) {
            throw BadInput.of("%s holds no token; add a line such as 'read,write TOKEN'", file);
        }
        return parsed;
    }

    private static void grant(String line, String where, Map<String, Caller> parsed) {
        List<String> words = Splitter.onPattern("\\s+").splitToList(line);
        boolean hasSpace = words.size() == 3 && words.get(2).startsWith(SPACE);
        if ((words.size() != 2 && !hasSpace) || words.get(1).startsWith(SPACE)) {
            throw BadInput.of(
                    "%s: write the roles and the token, as in 'read,write TOKEN' or 'read,write TOKEN space=NAME'",
                    where);
        }
        String space = hasSpace ? words.get(2).substring(SPACE.length()) : "";
        if (hasSpace && !SpaceRules.isName(space)) {
            throw BadInput.of("%s: a space's name has up to 64 letters, digits, dots, dashes and underscores", where);
        }
        Set<Role> roles = EnumSet.of(Role.STATUS);
        for (String role : Splitter.on(',').split(words.get(0))) {
            switch (role) {
                case "read" -> roles.add(Role.READ);
                case "write" -> roles.add(Role.WRITE);
                case "monitor" -> roles.add(Role.MONITOR);
                case "admin" ->
                    roles.addAll(hasSpace ? EnumSet.of(Role.READ, Role.WRITE, Role.ADMIN) : EnumSet.allOf(Role.class));
                default -> throw BadInput.of("%s: the roles come first, and are read, write, monitor and admin", where);
            }
        }
        if (!TOKEN.matcher(words.get(1)).matches()) {
            throw BadInput.of("%s: a token has 16 to 512 printable ASCII characters", where);
        }
        if (hasSpace && roles.contains(Role.MONITOR)) {
            throw BadInput.of("%s: the role monitor is for the whole cluster, and takes no space", where);
        }
        parsed.merge(Grants.digest(words.get(1)), new Caller(roles, space), (earlier, later) -> {
            if (!earlier.space().equals(space)) {
                throw BadInput.of(
                        "%s: an earlier line gives this token another space; give each space its own tokens", where);
            }
            return new Caller(Sets.union(earlier.roles(), roles), space);
        });
    }
}
