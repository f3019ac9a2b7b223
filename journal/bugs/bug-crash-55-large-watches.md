# crash-55: large watches that connected again filled the heap

**Found by** the independent test of threads, run by a model.

**How it showed.** 24 subscribers with 300 circles of 2 km each, who connected again after each end, ended a node of 600 MB within 20 s.

**Cause.** There were two, and the second showed only once the first was mended.

1. An evicted stream's account was closed at once, while its worker could wait for the reader for 5 s more. New streams took that room.
2. About 150 MB of buffers were in no account, and grew faster than the heap is measured.

**Fix.** An account is closed by its holder, and not while a thread works on it. Until then its bytes keep newcomers out, and older calls may grow into them only up to an even share. A stream that is over drops its results at once.
At first that also ended the very reader for whom a stalled one had just been evicted, and two older tests failed in half their runs. So parting bytes count only once there have been some for 100 ms without a break.

| Round | The script | Largest uncharged holders in the heap dump | Then done |
|---|---|---|---|
| The accounts alone | Died in 2 of 2 | Host threads' results 69 MB, sessions' frames 63, the streams' spare buffers 44 | All but the last are charged. Idle buffers keep to a 32nd of the room at a host, and a 64th of the heap at a gateway. |
| With those | Died in 1 of 3 | Members that a reader had yet to be told of 28 MB, late results 14 | Both are charged, as are a gateway's other buffers. A full collection now corrects the room at once. |
| With all | Lived in 4 of 4 | | |

To take the old generation's size for the truth while `HeapWatch` rests was rejected. Garbage may fill 92% of it, so healthy nodes would shed work.

**Cost.** After an eviction, new large calls are refused for up to 5 s longer. A task of an HTTP request takes its account's lock twice more. A host whose results exceed a 32nd of its room in each round allocates those buffers anew.

**Test.** `BudgetTest`, and `CrewTest` for the host's buffers. The charges for sessions, for a gateway's buffers and for untold members, and the correction after a full collection, have only the script.
