package io.starling.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.starling.server.api.TokenLines;
import io.starling.server.net.Certificates;
import io.starling.server.net.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "certs",
        description = {
            "Makes a certificate authority, a certificate for each node, and tokens.",
            "Run again, it keeps the authority and the tokens, and adds or renews the given nodes."
        })
final class CertsCommand implements Callable<Integer> {
    private static final String MONITOR = "monitor";
    private static final List<String> ROLES = List.of("read", "write", "admin", MONITOR);

    @Option(names = "--dir", paramLabel = "DIR", defaultValue = "certs", description = "Default: ${DEFAULT-VALUE}.")
    Path folder = Path.of("");

    @Option(names = "--days", description = "How long the nodes' certificates last. Default: ${DEFAULT-VALUE}.")
    int days = 730;

    @Parameters(
            arity = "1..*",
            paramLabel = "HOST[,HOST]",
            description = "For each node, the names and addresses by which nodes and clients call it.")
    List<String> nodes = List.of();

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        if (days < 1) {
            throw new IllegalArgumentException("--days is " + days + ", and must be at least 1.");
        }
        List<List<String>> hostsByNode = nodes.stream().map(CertsCommand::hosts).toList();
        if (hostsByNode.stream().map(this::folderOf).distinct().count() < hostsByNode.size()) {
            throw new IllegalArgumentException(
                    "Two nodes have the same first name, which names a node's folder. Put each one's own name first.");
        }
        Certificates authority = Certificates.openAuthority(folder);
        List<Path> earlier = tokensFiles();
        var asMade = new StringBuilder();
        var asGranted = new StringBuilder();
        List<String> changed = new ArrayList<>();
        List<String> inTokenFiles = new ArrayList<>();
        for (String role : ROLES) {
            Path file = folder.resolve(role + ".token");
            boolean isNew = !Files.exists(file);
            if (isNew && role.equals(MONITOR) && !earlier.isEmpty()) {
                continue; // Only the added node would know it.
            }
            String token = tokenOf(role);
            inTokenFiles.add(token);
            var older = new OlderFiles(file, token);
            if (isNew) {
                older.note(earlier);
            }
            List<Path> witnesses = older.leaveOut(earlier);
            String made = firstLineOf(role);
            String granted = witnesses.isEmpty() ? made : TokenLines.grantedByAll(token, witnesses);
            asMade.append(made);
            asGranted.append(granted);
            if (!granted.equals(made)) {
                changed.add(role + ".token");
            }
        }
        for (String added : TokenLines.mentionedIn(earlier)) {
            asGranted.append(inTokenFiles.contains(added) ? "" : TokenLines.grantedByAll(added, earlier));
        }
        for (List<String> hosts : hostsByNode) {
            Path own = folderOf(hosts);
            Path tokens = own.resolve("tokens");
            authority.issue(own, hosts, Duration.ofDays(days));
            if (!Files.exists(tokens)) {
                Secrets.write(tokens, asGranted.toString());
                changed.forEach(name -> System.out.printf(
                        "%s grants %s only what all other nodes' files do, which may be nothing.%n", tokens, name));
            } else if (!Files.readString(tokens, ISO_8859_1).contentEquals(asMade)) {
                System.out.printf("Kept %s, which differs from the .token files. Edit it to change it.%n", tokens);
            }
            System.out.printf("For %s: --tls %s --tokens %s%n", hosts.get(0), own, tokens);
        }
        System.out.printf(
                "Clients need %s, and one of read.token, write.token and admin.token beside it.%n",
                folder.resolve("ca.crt"));
        System.out.printf("Keep %s off the nodes: whoever has it can join the cluster.%n", folder.resolve("ca.key"));
        return 0;
    }

    private Path folderOf(List<String> hosts) {
        return folder.resolve(hosts.get(0).replace("*", "any"));
    }

    private static List<String> hosts(String node) {
        List<String> hosts = List.of(node.split(",", -1));
        for (String host : hosts) {
            if (!host.matches(
                    "(\\*\\.)?\\p{Alnum}[\\p{Alnum}-]*(\\.[\\p{Alnum}-]+)*|\\p{XDigit}*:\\p{XDigit}*:[\\p{XDigit}:]*")) {
                throw new IllegalArgumentException(
                        "'" + host
                                + "' is not a host's name or address. A name has letters, digits, hyphens and inner dots. Leave out any port, and give a service with an underscore an alias.");
            }
        }
        return hosts;
    }

    /** An operator revokes, restricts and adds tokens in these. */
    private List<Path> tokensFiles() throws IOException {
        try (var all = Files.list(folder)) {
            return all.map(each -> each.resolve("tokens")).filter(Files::exists).toList();
        }
    }

    /** A writer may read too, as a dispatcher must. */
    private String firstLineOf(String role) throws IOException {
        return (role.equals("write") ? "read,write" : role) + " " + tokenOf(role) + "\n";
    }

    private String tokenOf(String role) throws IOException {
        Path file = folder.resolve(role + ".token");
        if (!Files.exists(file)) {
            Secrets.write(file, Secrets.newToken() + "\n");
        }
        String token = Files.readString(file, ISO_8859_1).strip();
        if (!token.matches("[!-~]+")) {
            throw new IllegalArgumentException(
                    file + " must hold one token in printable ASCII. Mend it, or delete it to have a new one made.");
        }
        return token;
    }
}
