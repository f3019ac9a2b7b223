package io.starling.server.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Measures a Raft group of real processes on one Linux machine, where they share the monotonic clock. Each fault gets a
 * new group, so that the successor has never led. See {@code docs/benchmarks.md}.
 */
final class ConsensusDrill implements AutoCloseable {
    private record Commit(int voter, long nanos, long tookNanos) {}

    private final List<Process> voters = new ArrayList<>();
    private final List<Commit> commits = new CopyOnWriteArrayList<>();
    private final BlockingQueue<long[]> usages = new LinkedBlockingQueue<>();

    /** Takes an empty folder, the first port, the number of voters, the number of runs, and the faults. */
    public static void main(String[] args) throws Exception {
        for (String fault : Arrays.asList(args).subList(4, args.length)) {
            for (int run = Integer.parseInt(args[3]); run > 0; run--) {
                Path folder = Files.createTempDirectory(Path.of(args[0]), fault);
                try (var drill = new ConsensusDrill(folder, Integer.parseInt(args[1]), Integer.parseInt(args[2]))) {
                    System.out.println(fault + ": " + (fault.equals("none") ? drill.costs() : drill.gaps(fault)));
                }
            }
        }
    }

    private ConsensusDrill(Path folder, int firstPort, int count) throws IOException, InterruptedException {
        List<String> names = IntStream.range(firstPort, firstPort + count)
                .mapToObj(port -> "127.0.0.1:" + port)
                .toList();
        for (String name : names) {
            int number = voters.size();
            Process voter = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-XX:+UseSerialGC",
                            "-XX:-UsePerfData",
                            "-Dio.netty.leakDetection.level=disabled",
                            "-Xmx128m",
                            "-cp",
                            System.getProperty("java.class.path"),
                            DrillVoter.class.getName(),
                            name,
                            folder.resolve("data" + number).toString(),
                            String.join(",", names))
                    .redirectError(folder.resolve("log" + number).toFile())
                    .start();
            voters.add(voter);
            new Thread(() -> voter.inputReader().lines().forEach(line -> onLine(number, line))).start();
        }
        while (commits.size() < 150 && voters.stream().allMatch(Process::isAlive)) {
            Thread.sleep(10);
        }
        Thread.sleep(ThreadLocalRandom.current().nextInt(20));
    }

    private void onLine(int voter, String line) {
        long[] numbers = Arrays.stream(line.split(" "))
                .skip(1)
                .mapToLong(Long::parseLong)
                .toArray();
        if (line.startsWith("commit")) {
            commits.add(new Commit(voter, numbers[0], numbers[1]));
        } else {
            usages.add(numbers);
        }
    }

    private String gaps(String fault) throws IOException, InterruptedException {
        int first = commits.size() - 1;
        int leader = commits.get(first).voter;
        switch (fault) {
            case "kill" -> voters.get(leader).destroyForcibly();
            case "pause" -> shell("kill -STOP $0", leader);
            case "starve" -> starve(leader);
            case "starve-all" -> IntStream.range(0, voters.size()).forEach(this::starve);
            default -> order(leader, fault);
        }
        Thread.sleep(fault.equals("starve-all") ? 20_000 : 2_000);
        List<Commit> since = List.copyOf(commits);
        long longest = System.nanoTime() - since.get(since.size() - 1).nanos;
        long lastChange = 0;
        int changes = 0;
        for (int i = first + 1; i < since.size(); i++) {
            longest = Math.max(longest, since.get(i).nanos - since.get(i - 1).nanos);
            if (since.get(i).voter != since.get(i - 1).voter) {
                changes++;
                lastChange = since.get(i).nanos - since.get(first).nanos;
            }
        }
        return "longest gap %.0f ms, %d changes of leader, the last after %.0f ms"
                .formatted(longest / 1e6, changes, lastChange / 1e6);
    }

    /** Leaves the process a tenth of the time, as a quota on its CPU would. */
    private void starve(int voter) {
        shell("while kill -STOP $0; do sleep 0.09; kill -CONT $0; sleep 0.01; done", voter);
    }

    private String costs() throws IOException, InterruptedException {
        Thread.sleep(60_000);
        int first = commits.size();
        int leader = commits.get(first - 1).voter;
        int follower = (leader + 1) % voters.size();
        long[] leaderBefore = usage(leader);
        long[] followerBefore = usage(follower);
        Thread.sleep(30_000);
        long[] took = commits.stream()
                .skip(first)
                .mapToLong(Commit::tookNanos)
                .sorted()
                .toArray();
        return "commit p50 %.2f ms, p99 %.2f ms; leader %s; follower %s"
                .formatted(
                        took[took.length / 2] / 1e6,
                        took[took.length * 99 / 100] / 1e6,
                        perEntry(leaderBefore, usage(leader)),
                        perEntry(followerBefore, usage(follower)));
    }

    private static String perEntry(long[] before, long[] after) {
        return "%.0f us, %.0f bytes, %.1f turns, %.1f messages"
                .formatted(IntStream.range(1, after.length)
                        .mapToObj(i -> (after[i] - before[i]) / (double) (after[0] - before[0]))
                        .toArray());
    }

    private long[] usage(int voter) throws IOException, InterruptedException {
        order(voter, "usage");
        return usages.take();
    }

    private void order(int voter, String order) throws IOException {
        voters.get(voter).getOutputStream().write((order + "\n").getBytes(StandardCharsets.UTF_8));
        voters.get(voter).getOutputStream().flush();
    }

    /** Runs the script in the background, with the voter's process id as {@code $0}. */
    private void shell(String script, int voter) {
        try {
            new ProcessBuilder(
                            "sh", "-c", script, Long.toString(voters.get(voter).pid()))
                    .start();
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        voters.forEach(voter -> voter.destroyForcibly().onExit().join());
    }
}
