package io.starling.server.api;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a file comes from, if it or a folder above it is mounted from elsewhere, as in a container. Such a mount keeps showing
 * its source after that has been deleted, renamed or replaced, and only Linux's table of mounts tells.
 */
final class MountSource {
    static final Path OWN_MOUNTS = Path.of("/proc/self/mountinfo");

    private static final String WHOLE_FILE_SYSTEM = "/";
    private static final String DELETED = "//deleted";
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

    final String point;
    final String source;

    private final Path table;

    /** @param table in the format of {@link #OWN_MOUNTS}. Other systems have none. */
    MountSource(Path file, Path table) throws IOException {
        this.table = table;
        Map<String, String> sources = Files.exists(table) ? sourcesByMountPoint(table) : Map.of();
        String below = (Files.isRegularFile(file) ? file.toRealPath() : file) + "/";
        point = sources.keySet().stream()
                .filter(each -> below.startsWith(each + "/"))
                .max(Comparator.comparingInt(String::length))
                .orElse("");
        source = sources.getOrDefault(point, WHOLE_FILE_SYSTEM);
    }

    /** Whether it is the file that is mounted, and not a folder above it. */
    boolean isOfFile() {
        return Files.isRegularFile(Path.of(point));
    }

    /** A whole file system has none that could change. */
    boolean hasName() {
        return !source.equals(WHOLE_FILE_SYSTEM);
    }

    /** Whether the name from which it was mounted now means another file, or none. */
    boolean isGone() throws IOException {
        if (!hasName()) {
            return false;
        }
        String now = sourcesByMountPoint(table).getOrDefault(point, source);
        return !now.equals(source) || now.endsWith(DELETED);
    }

    /** A later mount hides an earlier one at the same point. */
    private static Map<String, String> sourcesByMountPoint(Path table) throws IOException {
        Map<String, String> sources = new HashMap<>();
        new String(Files.readAllBytes(table), StandardCharsets.UTF_8).lines().forEach(line -> {
            List<String> fields = Splitter.on(' ').limit(6).splitToList(line);
            if (fields.size() == 6) {
                sources.put(unescape(fields.get(4)), fields.get(3));
            }
        });
        return sources;
    }

    private static String unescape(String path) {
        return OCTAL_ESCAPE
                .matcher(path)
                .replaceAll(code -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))));
    }
}
