package io.starling.cli.maps;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/**
 * Drives a car from node to node by an XML extract's own tags. It shares nothing with the import or with GraphHopper: it has no
 * junctions and no copies, and asks the relations themselves at every node. It expects via ways in their order.
 */
final class TagRouter {
    private static final String ROADS =
            "(motorway|trunk|primary|secondary|tertiary)(_link)?|unclassified|residential|living_street|service|road|track";
    private static final String OPEN = "yes|designated|official|permissive|destination";
    private static final String CLOSED =
            "no|private|permit|restricted|military|emergency|agricultural|forestry|delivery";
    private static final String POSTS = "bollard|block|fence|stile|turnstile|cycle_barrier|kissing_gate|jersey_barrier";

    record Node(double lon, double lat, Map<String, String> tags) {}

    record Way(long id, List<Long> nodes, Map<String, String> tags) {}

    /** From one node of a way to the next, or to the one before. */
    record Step(Way way, long from, long to, boolean open) {
        boolean undoes(Step other) {
            return way.id == other.way.id && from == other.to && to == other.from;
        }
    }

    /** Its ways are the one that it is from, and the via ways. Each is left at its joint. */
    private record Rule(boolean only, List<Long> ways, List<Long> joints, List<Long> to) {}

    /** A way, and the node at which the car has entered it or turned round on it. */
    private record Entry(long way, long node) {}

    private record State(Step step, List<Entry> past) {}

    private record Arrival(State state, double cost) {}

    final Map<Long, Node> nodes = new HashMap<>();

    private final Map<Long, Way> ways = new LinkedHashMap<>();
    private final Map<Long, List<Step>> leaving = new LinkedHashMap<>();
    private final Map<Long, List<Rule>> rulesByFrom = new HashMap<>();

    TagRouter(Path xml) throws Exception {
        Element root = DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(xml.toFile())
                .getDocumentElement();
        for (Element node : children(root, "node")) {
            nodes.put(
                    number(node, "id"),
                    new Node(
                            Double.parseDouble(node.getAttribute("lon")),
                            Double.parseDouble(node.getAttribute("lat")),
                            tags(node)));
        }
        for (Element way : children(root, "way")) {
            List<Long> refs =
                    children(way, "nd").stream().map(nd -> number(nd, "ref")).toList();
            add(new Way(number(way, "id"), refs, tags(way)));
        }
        children(root, "relation").forEach(this::addRule);
    }

    /** The open steps of the largest part that hangs together. */
    List<Step> mainland() {
        Set<Step> seen = new HashSet<>();
        List<Step> largest = List.of();
        for (Step first : leaving.values().stream().flatMap(List::stream).toList()) {
            List<Step> part = new ArrayList<>();
            for (var rest = new ArrayDeque<>(List.of(first)); !rest.isEmpty(); ) {
                Step step = rest.remove();
                if (seen.add(step)) {
                    part.add(step);
                    rest.addAll(onwards(step));
                }
            }
            largest = part.size() > largest.size() ? part : largest;
        }
        return largest.stream().filter(Step::open).toList();
    }

    List<Step> leaving(long node) {
        return leaving.get(node).stream().filter(Step::open).toList();
    }

    /** The metres to the middle of each step, for a car that has done so much of one of the first. A U-turn adds some. */
    Map<Step, Double> drive(List<Step> first, double share, double uTurnMeters) {
        Map<Step, Double> middles = new HashMap<>();
        Set<State> done = new HashSet<>();
        var ends = new PriorityQueue<>(Comparator.comparingDouble(Arrival::cost));
        for (Step step : first) {
            ends.add(new Arrival(new State(step, List.of(new Entry(step.way.id, 0))), (1 - share) * meters(step)));
            middles.put(step, (0.5 - share) * meters(step));
        }
        while (!ends.isEmpty()) {
            Arrival at = ends.remove();
            for (Step next : done.add(at.state) ? exits(at.state) : List.<Step>of()) {
                double cost = at.cost + (next.undoes(at.state.step) ? uTurnMeters : 0);
                middles.merge(next, cost + meters(next) / 2, Math::min);
                ends.add(new Arrival(new State(next, pastAfter(at.state, next)), cost + meters(next)));
            }
        }
        return middles;
    }

    double meters(Step step) {
        Node from = nodes.get(step.from);
        Node to = nodes.get(step.to);
        double east = (to.lon - from.lon) * Math.cos(Math.toRadians((from.lat + to.lat) / 2));
        return Math.toRadians(Math.hypot(east, to.lat - from.lat)) * 6_371_008.8;
    }

    boolean isBarred(long node) {
        Map<String, String> tags = nodes.get(node).tags;
        return tags.containsKey("barrier")
                && !access(tags).matches(OPEN)
                && (access(tags).matches(CLOSED) || tags.get("barrier").matches(POSTS));
    }

    private List<Step> onwards(Step step) {
        return leaving.get(step.to).stream()
                .filter(next -> !isBarred(step.to) || next.undoes(step))
                .toList();
    }

    private List<Step> exits(State state) {
        List<Step> arms = onwards(state.step);
        List<Step> lawful =
                arms.stream().filter(next -> next.open && obeys(state, next)).toList();
        return lawful.stream()
                .filter(next -> !next.undoes(state.step) || arms.size() > 2 || lawful.size() == 1)
                .toList();
    }

    private boolean obeys(State state, Step next) {
        for (int begin = 0; begin < state.past.size(); begin++) {
            List<Entry> past = state.past.subList(begin, state.past.size());
            for (Rule rule : rulesByFrom.getOrDefault(past.get(0).way, List.of())) {
                if (follows(past, rule) && breaks(rule, past.size() - 1, state.step, next)) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean follows(List<Entry> past, Rule rule) {
        return past.size() <= rule.ways.size()
                && past.get(0).way == rule.ways.get(0)
                && IntStream.range(1, past.size())
                        .allMatch(i -> past.get(i).equals(new Entry(rule.ways.get(i), rule.joints.get(i - 1))));
    }

    /** The car is on the rule's way of this number. */
    private static boolean breaks(Rule rule, int on, Step step, Step next) {
        if (step.to != rule.joints.get(on)) {
            return rule.only && on > 0 && (next.way.id != step.way.id || next.undoes(step));
        } else if (on + 1 < rule.ways.size()) {
            return rule.only && next.way.id != rule.ways.get(on + 1);
        }
        return rule.only != (rule.to.contains(next.way.id) && (next.way.id != step.way.id || next.undoes(step)));
    }

    /** It forgets what no rule can ask for. */
    private List<Entry> pastAfter(State state, Step next) {
        if (next.way.id == state.step.way.id && !next.undoes(state.step)) {
            return state.past;
        }
        List<Entry> past = Stream.concat(state.past.stream(), Stream.of(new Entry(next.way.id, next.from)))
                .toList();
        for (int begin = 0; begin < state.past.size(); begin++) {
            List<Entry> rest = past.subList(begin, past.size());
            if (rulesByFrom.getOrDefault(rest.get(0).way, List.of()).stream().anyMatch(rule -> follows(rest, rule))) {
                return rest;
            }
        }
        return List.of(new Entry(next.way.id, 0));
    }

    private void add(Way way) {
        ways.put(way.id, way);
        String highway = way.tags.getOrDefault("highway", "");
        boolean implied = highway.equals("motorway")
                || way.tags.getOrDefault("junction", "").matches("roundabout|circular");
        String oneWay = way.tags.getOrDefault("oneway", implied ? "yes" : "no");
        boolean isRoad = (highway.matches(ROADS) && !access(way.tags).matches(CLOSED + "|agricultural;forestry"))
                || (highway.equals("pedestrian") && access(way.tags).matches(OPEN));
        boolean unfit = (highway.equals("track")
                        && !way.tags.getOrDefault("tracktype", "grade1").matches("grade[123]"))
                || way.tags.getOrDefault("service", "").equals("emergency_access");
        for (int i = 1; isRoad && !unfit && !oneWay.equals("reversible") && i < way.nodes.size(); i++) {
            long from = way.nodes.get(i - 1);
            long to = way.nodes.get(i);
            if (from != to && nodes.containsKey(from) && nodes.containsKey(to)) {
                leaving.computeIfAbsent(from, node -> new ArrayList<>())
                        .add(new Step(way, from, to, !oneWay.equals("-1")));
                leaving.computeIfAbsent(to, node -> new ArrayList<>())
                        .add(new Step(way, to, from, !oneWay.matches("yes|true|1")));
            }
        }
    }

    private void addRule(Element relation) {
        Map<String, String> tags = tags(relation);
        String word = tags.getOrDefault("restriction:motorcar", tags.getOrDefault("restriction", ""));
        List<Long> to = members(relation, "to", "way");
        if (word.isEmpty() || to.isEmpty() || tags.getOrDefault("except", "").contains("motorcar")) {
            return;
        }
        for (long from : members(relation, "from", "way")) {
            List<Long> chain = Stream.concat(Stream.of(from), members(relation, "via", "way").stream())
                    .toList();
            List<Long> joints = new ArrayList<>(members(relation, "via", "node"));
            for (int i = 1; i < chain.size() && ways.keySet().containsAll(chain); i++) {
                List<Long> via = ways.get(chain.get(i)).nodes;
                boolean forwards = ways.get(chain.get(i - 1)).nodes.contains(via.get(0));
                joints.addAll(i > 1 ? List.of() : List.of(via.get(forwards ? 0 : via.size() - 1)));
                joints.add(via.get(forwards ? via.size() - 1 : 0));
            }
            if (joints.size() == chain.size()) {
                rulesByFrom
                        .computeIfAbsent(from, way -> new ArrayList<>())
                        .add(new Rule(word.startsWith("only"), chain, joints, to));
            }
        }
    }

    private static String access(Map<String, String> tags) {
        return Stream.of("motorcar", "motor_vehicle", "vehicle", "access")
                .filter(tags::containsKey)
                .map(tags::get)
                .findFirst()
                .orElse("");
    }

    private static List<Long> members(Element relation, String role, String type) {
        return children(relation, "member").stream()
                .filter(member -> member.getAttribute("role").equals(role)
                        && member.getAttribute("type").equals(type))
                .map(member -> number(member, "ref"))
                .toList();
    }

    private static Map<String, String> tags(Element element) {
        Map<String, String> tags = new HashMap<>();
        children(element, "tag").forEach(tag -> tags.put(tag.getAttribute("k"), tag.getAttribute("v")));
        return tags;
    }

    private static List<Element> children(Element parent, String name) {
        NodeList found = parent.getElementsByTagName(name);
        return IntStream.range(0, found.getLength())
                .mapToObj(i -> (Element) found.item(i))
                .toList();
    }

    private static long number(Element element, String name) {
        return Long.parseLong(element.getAttribute(name));
    }
}
