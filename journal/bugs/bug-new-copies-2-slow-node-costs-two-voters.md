# copies-2: one slow node took five voters down to three, two of them in one zone

**Found by** an independent try of [the fix for five voters](bug-new-three-voters-of-five.md), run by a model.

**How it showed.** Six nodes in zones of 2, 3 and 1 had five voters. The third zone's node was slow for 6 s, and the voters became 2, 1 and 0. The loss of the first zone then stopped the four nodes that were left.

**Cause.** Voters were picked by fitness before zone, and only then checked. The five fit nodes were lopsided, so three were picked, again by fitness first and with no check.

**Fix.** The rule now bounds the pick: among three or more machines or zones, none gets a majority of the seats. Within that, five fit nodes come first, then five with slow ones, then three.
A silent node with no seat no longer counts as a machine or zone.

**Cost.** A slow node may keep or get a seat for its zone's sake. With three voters, commits then wait for it while another is down.

**Test.** `VotersTest` compares the pick with all others, over 3,000 layouts.
