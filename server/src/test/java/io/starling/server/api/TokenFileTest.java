package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.server.api.guard.Grants;
import io.starling.server.disk.NoteFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TokenFileTest {
    private static final String KEPT = "kept-0123456789ab";
    private static final String LEAKED = "leaked-0123456789";
    private static final String BOTH = "read " + KEPT + "\nwrite " + LEAKED + "\n";

    private Path file;
    private TokenFile tokens;
    private long nanos;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        file = Files.writeString(folder.resolve("tokens"), BOTH);
        tokens = new TokenFile(file, () -> nanos);
    }

    @Test
    void theLastTokenCanBeTakenOut() throws IOException {
        Files.writeString(file, "# write " + LEAKED);

        assertThat(acceptedAfter(1500)).isEmpty();
        assertThat(tokens.complaint().orElseThrow()).contains("holds no token");
    }

    @Test
    void aBadLineNeitherKeepsARemovedTokenNorLocksOthersOut() throws IOException {
        Files.writeString(file, "wirte secret-0123456789\nread " + KEPT);

        assertThat(acceptedAfter(1500)).containsExactly(KEPT);
        assertThat(tokens.complaint().orElseThrow()).contains("line 1").doesNotContain("secret");
    }

    @Test
    void aDeletedFileHasNoTokensUntilItIsBack() throws IOException {
        Files.delete(file);
        assertThat(acceptedAfter(1500)).isEmpty();

        Files.writeString(file, "\uFEFF" + BOTH);
        assertThat(acceptedAfter(1500)).containsExactly(KEPT, LEAKED);
        assertThat(tokens.complaint()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "a token that is missing from the file for over a second is revoked",
            withExceptions = AssertionError.class)
    void aFileThatIsSlowlyWrittenAgainLocksNobodyOut() throws IOException {
        Files.delete(file);
        assertThat(acceptedAfter(900)).hasSize(2);
        for (String part : List.of("", BOTH.substring(0, 30), BOTH, BOTH)) {
            Files.writeString(file, part);
            assertThat(acceptedAfter(900)).hasSize(2);
        }

        assertThat(tokens.version()).isZero();
    }

    @Test
    void aFileThatIsWrittenAgainWithinASecondLocksNobodyOut() throws IOException {
        for (String part : List.of("", BOTH.substring(0, 30))) {
            Files.delete(file);
            assertThat(acceptedAfter(300)).hasSize(2);
            Files.writeString(file, part);
            assertThat(acceptedAfter(600)).hasSize(2);
            Files.writeString(file, BOTH);
            assertThat(acceptedAfter(1800)).hasSize(2);
        }

        assertThat(tokens.version()).isZero();
    }

    @Test
    void aTokenIsRevokedWhileOtherLinesKeepChanging() throws IOException {
        for (int edit = 0; edit < 5; edit++) {
            Files.writeString(file, "read " + KEPT + "\nread visitor-0123456789-" + edit);
            assertThat(acceptedAfter(300)).contains(KEPT);
        }

        assertThat(acceptedAfter(0)).containsExactly(KEPT);
    }

    @ParameterizedTest
    @CsvSource({"'', /srv/tls, /srv/tls//deleted", "'', /srv/tls, /srv/tls.old"})
    void aFileWhoseMountHasLostItsSourceHasNoTokens(String mounted, String source, String later) throws IOException {
        file = Files.move(file, file.resolveSibling("my tokens"));
        tokens = new TokenFile(file, mount(mounted, source), () -> nanos);
        assertThat(acceptedAfter(1500)).containsExactly(KEPT, LEAKED);

        mount(mounted, later);
        assertThat(acceptedAfter(1500)).isEmpty();
        assertThat(tokens.complaint().orElseThrow()).contains("accepts no token", "Restart the container");

        mount(mounted, source);
        assertThat(acceptedAfter(1500)).containsExactly(KEPT, LEAKED);
    }

    @Test
    void aNodeDoesNotStartWithSuchAFile() throws IOException {
        Path mounts = mount("", "/srv/tls//deleted");

        assertThatThrownBy(() -> new TokenFile(file, mounts, () -> nanos)).hasMessageContaining("replaced or deleted");
    }

    /** A start could not tell whether that is the file which the operator edits, or an editor's backup of it. */
    @ParameterizedTest
    @CsvSource({"/srv/tls/tokens", "/srv/tls/tokens.bak", "/srv/tls/tokens//deleted"})
    void norWithAFileThatIsMountedByItself(String source) throws IOException {
        file = Files.move(file, file.resolveSibling("my tokens"));
        Path mounts = mount("/my tokens", source);

        assertThatThrownBy(() -> new TokenFile(file, mounts, () -> nanos)).hasMessageContaining("Mount its folder");
    }

    @Test
    void norWithAFolderThatWasSetAsideSinceItsLastStart() throws IOException {
        startInContainer(100, "/srv/tls");

        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> startInContainer(100, "/srv/tls.old")).hasMessageContaining("replaced or deleted");
        }
        startInContainer(100, "/srv/tls");
    }

    @Test
    void butANewContainerMayMountItUnderItsNewName() throws IOException {
        startInContainer(100, "/srv/tls");

        startInContainer(200, "/etc/tls");

        assertThatThrownBy(() -> startInContainer(200, "/srv/tls")).hasMessageContaining("replaced or deleted");
    }

    private void startInContainer(int startTime, String source) throws IOException {
        Path proc = mount("", source).getParent().getParent();
        Files.writeString(
                Files.createDirectories(proc.resolve("1")).resolve("stat"),
                "1 (my (init) x) S" + " 0".repeat(18) + " " + startTime + " " + nanos++);
        new MountNotes(new NoteFiles(file.resolveSibling("notes"), "a"), "a", proc).check(file);
    }

    @Test
    void otherMountsDoNotMatter() throws IOException {
        tokens = new TokenFile(file, mount("/token", "/srv/tls/token//deleted"), () -> nanos);

        assertThat(acceptedAfter(1500)).containsExactly(KEPT, LEAKED);
    }

    /** Writes a table that has a mount at or in the file's folder. */
    private Path mount(String within, String source) throws IOException {
        String point = (file.toRealPath().getParent() + within).replace(" ", "\\040");
        return Files.writeString(
                Files.createDirectories(file.resolveSibling("proc/self")).resolve("mountinfo"),
                "20 1 0:30 / / rw - overlay overlay rw\n21 20 8:1 %s %s rw - ext4 /dev/sda1 rw\n"
                        .formatted(source, point));
    }

    private List<String> acceptedAfter(int ms) {
        for (int passed = 0; passed < ms; passed += 100) {
            nanos += TimeUnit.MILLISECONDS.toNanos(100);
            tokens.version();
        }
        return Stream.of(KEPT, LEAKED)
                .filter(token -> tokens.roles().containsKey(Grants.digest(token)))
                .toList();
    }
}
