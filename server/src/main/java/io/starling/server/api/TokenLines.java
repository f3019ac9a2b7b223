package io.starling.server.api;

import com.google.common.base.CharMatcher;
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
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What lines such as {@code read,write TOKEN} or {@code read TOKEN space=NAME} grant. Blank lines and those that start with {@code #}
 * are skipped. A bad line grants nothing, and spoils no other. No fault quotes a line, since it may hold a secret.
 *
 * @param grants by each token's {@link Grants#digest}
 */
public record TokenLines(Map<String, Caller> grants, List<String> faults) {
    private static final Pattern TOKEN = Pattern.compile("[!-~]{16,512}");
    private static final String SPACE = "space=";

    /** Some editors put a byte order mark before the first line. */
    private static final CharMatcher BLANK = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));

    /** Returns a line that grants the token what each of these files does. It is empty if that is nothing. */
    public static String grantedByAll(String token, List<Path> files) throws IOException {
        Caller common = Caller.ANYBODY;
        for (Path file : files) {
            common = common.and(read(file).grants.getOrDefault(Grants.digest(token), Caller.NOBODY));
        }
        String roles = common.has(Role.ADMIN)
                ? "admin"
                : Stream.of(Role.READ, Role.WRITE, Role.MONITOR)
                        .filter(common::has)
                        .map(role -> role.name().toLowerCase(Locale.ROOT))
                        .collect(Collectors.joining(","));
        String space = common.space().isEmpty() ? "" : " " + SPACE + common.space();
        return roles.isEmpty() || files.isEmpty() ? "" : roles + " " + token + space + "\n";
    }

    /** Each word in these files that could be a token, once. */
    public static Set<String> mentionedIn(List<Path> files) throws IOException {
        Set<String> words = new LinkedHashSet<>();
        for (Path file : files) {
            Splitter.on(BLANK)
                    .splitToStream(new String(Files.readAllBytes(file), StandardCharsets.UTF_8))
                    .filter(TOKEN.asMatchPredicate())
                    .forEach(words::add);
        }
        return words;
    }

    /** A comment may be in any encoding. */
    static TokenLines read(Path file) throws IOException {
        return parse(new String(Files.readAllBytes(file), StandardCharsets.UTF_8), file);
    }

    static TokenLines parse(String text, Path file) {
        Map<String, Caller> grants = new HashMap<>();
        List<String> faults = new ArrayList<>();
        List<String> lines = text.lines().map(BLANK::trimFrom).toList();
        for (int i = 0; i < lines.size(); i++) {
            try {
                if (!lines.get(i).isEmpty() && !lines.get(i).startsWith("#")) {
                    grant(lines.get(i), file + ", line " + (i + 1), grants);
                }
            } catch (BadInput bad) {
                faults.add(String.valueOf(bad.getMessage()));
            }
        }
        if (grants.isEmpty()) {
            faults.add(file + " holds no token; add a line such as 'read,write TOKEN'");
        }
        return new TokenLines(grants, faults);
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
