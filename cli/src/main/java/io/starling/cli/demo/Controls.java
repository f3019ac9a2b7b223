package io.starling.cli.demo;

import io.starling.bench.city.City;
import io.starling.bench.geometry.Bounds;
import io.starling.bench.load.Load;
import io.starling.bench.oracle.Oracle;
import io.starling.bench.oracle.Verdict;
import java.io.IOException;
import java.util.List;

/** What the demo's page can see and do, beyond the public API. Safe for any thread. */
final class Controls {
    /** @param called whether the crowd is at the stadium or on its way there */
    record Stadium(double lon, double lat, boolean called) {}

    /** The page gets this as JSON. */
    record State(Stadium stadium, Bounds bounds, List<DemoCluster.Node> nodes, long checked, long wrong) {}

    private final DemoCluster cluster;
    private final City city;
    private final Load load;
    private final Oracle oracle;
    private boolean called;
    private volatile boolean ended;

    Controls(DemoCluster cluster, City city, Load load, Oracle oracle) {
        this.cluster = cluster;
        this.city = city;
        this.load = load;
        this.oracle = oracle;
    }

    synchronized State state() throws IOException {
        Verdict verdict = oracle.verdict();
        var stadium = new Stadium(city.stadium().lon(), city.stadium().lat(), called);
        return new State(stadium, city.bounds(), cluster.nodes(), verdict.checked(), verdict.wrong());
    }

    /** Does what the page posts to {@code /demo/ACTION}, and returns whether there is such an action. */
    boolean perform(String action) throws IOException, InterruptedException {
        if (ended) {
            throw new IOException("The demo is ending.");
        }
        switch (action) {
            case "fill" -> sendCrowd(true);
            case "empty" -> sendCrowd(false);
            case "restart" -> restart();
            default -> {
                return kill(action);
            }
        }
        return true;
    }

    synchronized void sendCrowd(boolean toStadium) {
        if (called != toStadium) {
            called = load.turnCrowd();
            System.out.println(called ? "A crowd heads for the stadium" : "The crowd goes home");
        }
    }

    /** Brings back the killed nodes, since the final count needs a cluster that answers. */
    void end() {
        ended = true;
        try {
            restart();
        } catch (IOException e) {
            System.err.println(e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean kill(String action) throws IOException {
        for (int node = 0; node < cluster.gateways().size(); node++) {
            if (action.equals("kill/" + node)) {
                List<DemoCluster.Node> nodes = cluster.nodes();
                if (nodes.get(node).running()
                        && nodes.stream().filter(DemoCluster.Node::running).count() == 1) {
                    throw new IOException("The last node stays, since it serves this page.");
                }
                cluster.kill(node);
                System.out.println("Killed node-" + node);
                return true;
            }
        }
        return false;
    }

    private void restart() throws IOException, InterruptedException {
        if (!cluster.nodes().stream().allMatch(DemoCluster.Node::running)) {
            System.out.println("Restarting the nodes that are down");
            cluster.start();
        }
    }
}
