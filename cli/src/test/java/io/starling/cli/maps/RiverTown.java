package io.starling.cli.maps;

/**
 * A few streets at 36 km/h, as OpenStreetMap's XML. Two banks run from longitude 13.00 to 13.02, at the latitudes 52.000 and
 * 52.001. Bridges join them in the middle and at the eastern end, and a footbridge at the western.
 */
public final class RiverTown {
    /** From the middle bridge, one may not turn west into the southern bank. */
    static final String BANNED_TURN = """
            <relation id="1"><member type="way" ref="5" role="from"/><member type="node" ref="2" role="via"/>
            <member type="way" ref="1" role="to"/><tag k="type" v="restriction"/><tag k="restriction" v="no_right_turn"/></relation>
            """;

    /** The same for those alone who come from the northern bank's western half. */
    static final String BANNED_WAY = """
            <relation id="1"><member type="way" ref="3" role="from"/><member type="way" ref="5" role="via"/>
            <member type="way" ref="1" role="to"/><tag k="type" v="restriction"/><tag k="restriction" v="no_u_turn"/></relation>
            """;

    private static final String STREET = "<tag k='highway' v='primary'/><tag k='maxspeed' v='40'/>";

    private RiverTown() {}

    public static String xml(String relations) {
        var xml = new StringBuilder("<?xml version='1.0' encoding='UTF-8'?>\n<osm version='0.6'>\n");
        for (int node = 0; node < 6; node++) {
            xml.append("<node id='%d' lon='13.0%d' lat='52.00%d'/>\n".formatted(node + 1, node % 3, node / 3));
        }
        return xml + way(1, 1, 2, STREET) + way(2, 2, 3, STREET) + way(3, 4, 5, STREET) + way(4, 5, 6, STREET)
                + way(5, 5, 2, STREET + "<tag k='bridge' v='yes'/><tag k='oneway' v='yes'/>")
                + way(6, 6, 3, STREET + "<tag k='bridge' v='yes'/>")
                + way(7, 4, 1, "<tag k='highway' v='footway'/>")
                + relations + "</osm>\n";
    }

    private static String way(int id, int from, int to, String tags) {
        return "<way id='%d'><nd ref='%d'/><nd ref='%d'/>%s</way>\n".formatted(id, from, to, tags);
    }
}
