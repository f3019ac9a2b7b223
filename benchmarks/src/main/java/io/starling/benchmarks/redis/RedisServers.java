package io.starling.benchmarks.redis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/** Redis processes on loopback: for each partition a primary and two replicas, which all sync every write. */
final class RedisServers implements AutoCloseable {
    static final int COPIES = 3;

    private static final String HOST = "127.0.0.1";
    private static final int TIMEOUT_MILLIS = 60_000;

    private final int firstPort;
    private final int partitions;
    private final List<Process> processes = new ArrayList<>();

    RedisServers(int firstPort, int partitions) {
        this.firstPort = firstPort;
        this.partitions = partitions;
    }

    void start(Path program, Path folder) throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        for (int server = 0; server < partitions * COPIES; server++) {
            Path home = Files.createDirectories(folder.resolve("redis-" + server));
            List<String> command = new ArrayList<>(List.of(program.toString(), "--dir", home.toString()));
            command.addAll(List.of("--bind", HOST, "--port", String.valueOf(firstPort + server)));
            command.addAll(List.of("--appendonly", "yes", "--appendfsync", "always", "--save", ""));
            command.addAll(List.of("--auto-aof-rewrite-percentage", "0", "--repl-diskless-sync-delay", "0"));
            if (server % COPIES > 0) {
                command.addAll(List.of("--replicaof", HOST, String.valueOf(firstPort + server - server % COPIES)));
            }
            processes.add(new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(logOf(server, folder).toFile())
                    .start());
        }
        for (int server = 0; server < processes.size(); server++) {
            awaitReady(server, processes.get(server), logOf(server, folder));
        }
    }

    /** Connects to one copy of every partition. Copy 0 is the primary. */
    List<Connection> connect(int copy) {
        return IntStream.range(0, partitions)
                .mapToObj(partition -> {
                    Connection connection = new Connection(HOST, firstPort + partition * COPIES + copy);
                    connection.setSoTimeout(TIMEOUT_MILLIS);
                    return connection;
                })
                .toList();
    }

    /** By server. */
    double[] cpuSeconds() {
        return processes.stream()
                .mapToDouble(process -> cpuSeconds(process.toHandle()))
                .toArray();
    }

    static double cpuSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toMillis() / 1000.0;
    }

    /** Reads replies, and throws the first that is an error. */
    static List<Object> replies(Connection connection, int count) {
        connection.connect(); // Jedis connects at the first command, and this one may have had none.
        List<Object> replies = connection.getMany(count);
        for (Object reply : replies) {
            if (reply instanceof JedisException error) {
                throw error;
            }
        }
        return replies;
    }

    private static Path logOf(int server, Path folder) {
        return folder.resolve("redis-" + server + ".log");
    }

    private void awaitReady(int server, Process process, Path log) throws IOException {
        for (int tries = 0; tries < 300 && process.isAlive(); tries++) {
            // Until its log says so, the port may be another program's.
            if (Files.readString(log).contains("Ready to accept connections")) {
                try (Jedis redis = new Jedis(HOST, firstPort + server, TIMEOUT_MILLIS)) {
                    if (!redis.info("replication").contains("master_link_status:down")) {
                        return;
                    }
                }
            }
            LockSupport.parkNanos(100_000_000);
        }
        throw new IOException("Redis did not start on port " + (firstPort + server) + ":\n" + Files.readString(log));
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }
}
