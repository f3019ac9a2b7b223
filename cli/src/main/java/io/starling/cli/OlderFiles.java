package io.starling.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.starling.server.net.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The nodes' files of tokens that were there when a token was made, and so lack it without anybody having revoked it. A file
 * that has been touched in any way since is not among them, since the token may have been added to it and taken out again.
 */
final class OlderFiles {
    private final Path record;
    private final String token;

    OlderFiles(Path tokenFile, String token) {
        record = tokenFile.resolveSibling(tokenFile.getFileName() + ".older");
        this.token = token;
    }

    void note(List<Path> files) throws IOException {
        List<String> stamps = new ArrayList<>();
        for (Path file : files) {
            stamps.add(stamp(file));
        }
        if (!stamps.isEmpty()) {
            Secrets.write(record, String.join("\n", stamps) + "\n");
        }
    }

    /** Those of the files that can say what the token is meant to grant. */
    List<Path> leaveOut(List<Path> files) throws IOException {
        List<String> stamps = Files.exists(record) ? Files.readAllLines(record, ISO_8859_1) : List.of();
        List<Path> newer = new ArrayList<>();
        for (Path file : files) {
            if (!stamps.contains(stamp(file))) {
                newer.add(file);
            }
        }
        return newer;
    }

    /** No program can set the time of an inode's last change. */
    private String stamp(Path file) throws IOException {
        return Hashing.sha256()
                .newHasher()
                .putString(token + " " + Files.getAttribute(file, "unix:ino"), UTF_8)
                .putString(" " + Files.getAttribute(file, "unix:ctime") + " ", UTF_8)
                .putBytes(Files.readAllBytes(file))
                .hash()
                .toString();
    }
}
