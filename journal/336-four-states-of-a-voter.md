# Four states of a voter

`RaftConsensus` had 577 lines. Which of four states it was in followed from three nullable fields, the group's id and the seat's id.
Most methods tested some of those, and one field meant two things: an id for a founder's seat, or an offer to a leader.

| Option | Verdict |
|---|---|
| An enum beside the fields | Not built. It names the state, but every field stays nullable, and the two can disagree. |
| A class for each state, which returns the next | Not built. A move must install the new state before it calls the replicated machine, since that calls back. |
| A class for each state, which asks its owner to move | Chosen. Each field lives only as long as its state, and the moves are in one place. |

The states are `Blank`, `Seatless`, `Recovering` and `Seated`. `Seatless` was called "standing by", which also names a gateway's role.

The first guess was that recovering and being seated exclude each other. They overlap: a voter goes on comparing logs after it has resumed,
since a late answer may let it vote sooner. So `Seated` takes the comparison over.

After the change, the package's tests passed with 2,000 seeds, which are 70,039 runs.
