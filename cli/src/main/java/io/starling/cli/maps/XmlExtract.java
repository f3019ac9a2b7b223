package io.starling.cli.maps;

import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.starling.cli.maps.Extract.Head;
import io.starling.cli.maps.Extract.Member;
import io.starling.model.BadInput;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Reads OpenStreetMap's XML, with what Overpass and the editors add to it. */
final class XmlExtract {
    private final XMLStreamReader xml;
    private final Extract extract;

    // The children of the element that was read last.
    private final LongArrayList nodes = new LongArrayList();
    private final LongArrayList places = new LongArrayList();
    private final List<Member> members = new ArrayList<>();

    private XmlExtract(XMLStreamReader xml, Extract extract) {
        this.xml = xml;
        this.extract = extract;
    }

    static void read(InputStream in, Extract extract) throws XMLStreamException {
        XMLInputFactory factory = XMLInputFactory.newFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty("com.ctc.wstx.lazyParsing", false); // Or a fault in a text would come unchecked.
        new XmlExtract(factory.createXMLStreamReader(in), extract).readRoot();
    }

    private void readRoot() throws XMLStreamException {
        if (!nextChild() || !xml.getLocalName().equalsIgnoreCase("osm")) {
            throw BadInput.of(
                    "it is no OpenStreetMap file, since it begins with <%s> and not <osm>; %s",
                    xml.getLocalName(), ExtractFile.FORMS);
        }
        while (nextChild()) {
            switch (xml.getLocalName()) {
                case "node" -> readNode();
                case "way", "relation" -> readWayOrRelation();
                case "remark", "error" -> readRemark();
                case "action" -> throw new BadInput("it lists changes, and is no whole extract; ask without [diff]");
                default -> skip();
            }
        }
        while (xml.hasNext()) {
            xml.next(); // A second document or a wrong checksum shows only here.
        }
    }

    private void readNode() throws XMLStreamException {
        if (extract.readsNodes() && extract.needsNode(number("id"))) {
            long place = place(number("id"));
            extract.onNode(readElement(), place);
        } else {
            skip();
        }
    }

    private void readWayOrRelation() throws XMLStreamException {
        if (extract.readsNodes()) {
            skip();
        } else if (xml.getLocalName().equals("way")) {
            extract.onWay(readElement(), nodes.toLongArray(), places.toLongArray());
        } else {
            extract.onRelation(readElement(), List.copyOf(members));
        }
    }

    /** A server that fails in the middle of an answer has sent status 200 already, so it says so here. */
    private void readRemark() throws XMLStreamException {
        boolean isError = xml.getLocalName().equals("error");
        String words = xml.getElementText().strip().replaceAll("\\s+", " ");
        if (isError || words.contains("error")) {
            throw BadInput.of(
                    "the download is incomplete, since its server remarks \"%.200s\"; fetch it again with a higher timeout, or for a smaller area",
                    words);
        }
    }

    private Head readElement() throws XMLStreamException {
        long id = number("id");
        int version = optional("version").isEmpty() ? 0 : (int) number("version");
        boolean deleted =
                optional("action").equals("delete") || optional("visible").equals("false");
        Map<String, String> tags = new HashMap<>();
        nodes.clear();
        places.clear();
        members.clear();
        for (; nextChild(); skip()) {
            switch (xml.getLocalName()) {
                case "tag" -> tags.put(required("k"), required("v"));
                case "nd" -> {
                    nodes.add(number("ref"));
                    places.add(place(number("ref")));
                }
                case "member" -> {
                    if (!required("type").equals("relation")) {
                        members.add(
                                new Member(optional("role"), required("type").equals("way"), number("ref")));
                    }
                }
                case "node", "way", "relation" -> throw fault("lies inside another element");
                default -> {}
            }
        }
        return new Head(id, version, deleted, tags);
    }

    private long place(long node) {
        return optional("lon").isEmpty() && optional("lat").isEmpty()
                ? Extract.NOWHERE
                : Extract.placeOf(node, degreesE7("lon"), degreesE7("lat"));
    }

    private long degreesE7(String name) {
        Double degrees = Doubles.tryParse(required(name).strip());
        if (degrees == null || degrees.isNaN()) {
            throw fault("has %s=%s, which is no number".formatted(name, BadInput.quote(required(name))));
        }
        return Math.round(degrees * 1e7);
    }

    private long number(String name) {
        Long number = Longs.tryParse(required(name).strip());
        if (number == null) {
            throw fault("has %s=%s, which is no whole number".formatted(name, BadInput.quote(required(name))));
        }
        return number;
    }

    private String required(String name) {
        String value = xml.getAttributeValue(null, name);
        if (value == null) {
            throw fault("has no " + name);
        }
        return value;
    }

    private String optional(String name) {
        return Objects.requireNonNullElse(xml.getAttributeValue(null, name), "");
    }

    private BadInput fault(String words) {
        return BadInput.of(
                "the <%s> in line %d %s; mend it, or fetch it from Overpass with `(._;>;); out body;`",
                xml.getLocalName(), xml.getLocation().getLineNumber(), words);
    }

    /** Returns false at the end of the parent. */
    private boolean nextChild() throws XMLStreamException {
        int event = xml.next();
        while (event != START_ELEMENT && event != END_ELEMENT) {
            event = xml.next();
        }
        return event == START_ELEMENT;
    }

    private void skip() throws XMLStreamException {
        for (int depth = 1; depth > 0; ) {
            depth += nextChild() ? 1 : -1;
        }
    }
}
