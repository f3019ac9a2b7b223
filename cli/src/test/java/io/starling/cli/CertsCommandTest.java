package io.starling.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CertsCommandTest {
    @TempDir
    Path folder;

    @Test
    void aRenewalKeepsANodesEditedTokens() throws Exception {
        certs("a-1.example.com,*.example.com,::1,127.0.0.1");
        Path tokens = Files.writeString(folder.resolve("a-1.example.com/tokens"), "read a-new-token-0123456789");

        certs("a-1.example.com");

        assertThat(tokens).hasContent("read a-new-token-0123456789");
    }

    @Test
    void anAddedNodeGetsNoTokenThatAnotherHasLost() throws Exception {
        certs("a", "b");
        Path edited = folder.resolve("a/tokens");
        List<String> left = Files.readAllLines(edited).stream()
                .filter(line -> !line.startsWith("read,write "))
                .toList();
        Files.writeString(edited, Files.readString(edited).replace("read,write ", "# read,write "));

        certs("c");

        assertThat(Files.readAllLines(folder.resolve("c/tokens"))).hasSize(3).isEqualTo(left);
    }

    @Test
    void aNewFolderHasATokenForMonitoring() throws Exception {
        certs("a");

        assertThat(folder.resolve("a/tokens"))
                .content()
                .contains("monitor " + Files.readString(folder.resolve("monitor.token")));
    }

    @Test
    void anAddedNodeGetsTheTokensThatAnOperatorHasAddedToAllOthers() throws Exception {
        certs("a", "b");
        Files.delete(folder.resolve("monitor.token"));
        String everywhere = "monitor prometheus-0123456789\nread north-0123456789ab space=north\n";
        Files.writeString(folder.resolve("a/tokens"), everywhere + "admin revoked-at-b-0123456789\n");
        Files.writeString(folder.resolve("b/tokens"), everywhere + "# admin revoked-at-b-0123456789\n");

        certs("c");

        assertThat(folder.resolve("c/tokens")).hasContent(everywhere);
    }

    @Test
    void aRenewalKeepsTokensWithACommentInLatin1() throws Exception {
        certs("a");
        String edited = "# For the café\nread a-new-token-0123456789";
        Path tokens = Files.writeString(folder.resolve("a/tokens"), edited, ISO_8859_1);

        certs("a");

        assertThat(tokens).usingCharset(ISO_8859_1).hasContent(edited);
    }

    @Test
    void aTokenThatNoNodeWouldTakeIsNamedBeforeAnyNodeGetsIt() throws Exception {
        Files.writeString(folder.resolve("write.token"), "clé-0123456789-0123456789", ISO_8859_1);

        assertThatThrownBy(() -> certs("a")).hasMessageContainingAll("write.token", "ASCII");
        assertThat(folder.resolve("a")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"node_1", "a.example.com.", "a..example.com", "a.example.com:7000"})
    void aNameThatNoPeerWouldAcceptIsRefused(String host) {
        assertThatThrownBy(() -> certs(host)).hasMessageContaining("not a host's name");
    }

    @Test
    void theAuthoritysKeyIsKeptIfItsCertificateIsMissing() throws Exception {
        certs("a");
        String key = Files.readString(folder.resolve("ca.key"));
        Files.delete(folder.resolve("ca.crt"));

        assertThatThrownBy(() -> certs("a")).hasMessageContainingAll("ca.crt", "missing");
        assertThat(folder.resolve("ca.key")).hasContent(key);
    }

    @Test
    void twoNodesCannotShareAFolder() {
        assertThatThrownBy(() -> certs("lb,n1", "lb,n2")).hasMessageContaining("first name");
        assertThat(folder).isEmptyDirectory();
    }

    /** T stands for the token, and a semicolon ends a line. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            write | read T                   | read,write T          | read T
            write | read,write T space=north | write T space=north   | write T space=north
            write | read T;write T           | read,write T          | read,write T
            admin | admin T space=north      | admin T               | admin T space=north
            admin | admin T                  | monitor T             | monitor T
            admin | admin T                  | admin T               | admin T
            write | read,write T space=north | read,write T          |
            write | read T                   | write T               |
            write | read,write T # revoked   | read,write T          |
            write | read,write T-2           | read,write T          |
            """)
    void anAddedNodeGrantsATokenWhatAllOthersDo(String role, String atA, String atB, String expected) throws Exception {
        certs("a", "b");
        String token = Files.readString(folder.resolve(role + ".token")).strip();
        Files.writeString(folder.resolve("a/tokens"), atA.replace("T", token).replace(';', '\n'));
        Files.writeString(folder.resolve("b/tokens"), atB.replace("T", token));

        certs("c");

        assertThat(Files.readAllLines(folder.resolve("c/tokens")))
                .filteredOn(line -> line.contains(token))
                .map(line -> line.replace(token, "T"))
                .isEqualTo(Stream.ofNullable(expected).toList());
    }

    @Test
    void aFolderThatWasMadeBeforehandGetsNoRevokedToken() throws Exception {
        certs("a");
        Path edited = folder.resolve("a/tokens");
        Files.write(edited, Files.readAllLines(edited).subList(0, 2));
        Files.createDirectory(folder.resolve("b"));

        certs("b");

        assertThat(folder.resolve("b/tokens")).hasSameTextualContentAs(edited);
    }

    @Test
    void aTokenThatIsMadeAnewIsNotTakenForRevoked() throws Exception {
        certs("a");
        Files.delete(folder.resolve("write.token"));

        certs("b");

        assertThat(folder.resolve("b/tokens"))
                .content()
                .contains("read,write " + Files.readString(folder.resolve("write.token")));
    }

    @Test
    void norIsItInALaterRun() throws Exception {
        certs("a", "b");
        Files.delete(folder.resolve("write.token"));
        certs("a", "b");
        Files.delete(folder.resolve("a/tokens"));

        certs("a");

        assertThat(folder.resolve("a/tokens")).content().contains(Files.readString(folder.resolve("write.token")));
    }

    @Test
    void butItIsOnceAnOlderFileHasHadItAndLostIt() throws Exception {
        certs("a");
        Files.delete(folder.resolve("write.token"));
        certs("a");
        String token = Files.readString(folder.resolve("write.token"));
        Path tokens = folder.resolve("a/tokens");
        Path before = Files.copy(tokens, folder.resolve("a/before"), StandardCopyOption.COPY_ATTRIBUTES);
        Files.writeString(tokens, "write " + token, StandardOpenOption.APPEND);
        Files.move(before, tokens, StandardCopyOption.REPLACE_EXISTING);

        certs("b");

        assertThat(folder.resolve("b/tokens")).content().doesNotContain(token);
    }

    private void certs(String... nodes) throws Exception {
        var command = new CertsCommand();
        command.folder = folder;
        command.nodes = List.of(nodes);
        command.call();
    }
}
