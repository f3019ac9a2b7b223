import io.starling.api.v1.Write;
import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResult;
import io.starling.client.Writes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reports a fleet's places until a file exists, and fails if any write does. Takes the servers, ca.crt and that file. */
public final class Fleet {
    private static final int VEHICLES = 2_000;

    public static void main(String[] args) throws InterruptedException {
        ClientOptions options = ClientOptions.servers(List.of(args[0].split(",")))
                .trustedCertificates(Path.of(args[1]))
                .token(System.getenv("STARLING_TOKEN"));
        long seq = 0;
        try (var client = StarlingClient.connect(options)) {
            while (!Files.exists(Path.of(args[2]))) {
                report(client, ++seq);
                Thread.sleep(100);
            }
        }
        System.out.println("All " + seq * VEHICLES + " writes of the fleet have applied.");
    }

    private static void report(StarlingClient client, long seq) {
        List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        for (int i = 0; i < VEHICLES; i++) {
            Write report = Writes.update("van-" + i, seq, 13 + i * 4e-4, 52.3 + seq % 4000 * 1e-4).build();
            results.add(client.write(report));
        }
        for (CompletableFuture<WriteResult> result : results) {
            if (!result.join().isApplied()) {
                throw new AssertionError("A write failed: " + result.join());
            }
        }
    }
}
