# Folders from another time serve while nobody contradicts them

**Found by** a model's reading of the assumptions and of the tests: known 64, and the deleted case `doNotServe`.

**Seeds on an earlier cluster's folders.** The case is back in `LimitsTest`, and passes even without notes: the seeds stop as soon as a node of the real cluster reaches them.

**What is left.** Nothing was changed, since no change of the nodes can help.

| One history | The other | Test in `LimitsTest`, expected to fail |
|---|---|---|
| A first node is rolled back, with its notes, to when it was alone, and is cut off. | It was never joined, and was off meanwhile. A cluster of one must start again. | `refusesWhenItIsRolledBackWhole` |
| All seeds get an earlier cluster's folders, have no notes or id, and are cut off. | The later cluster was never founded. | `doNotServeWhileTheyAreCutOff` |

Disks, flags, clocks and messages are the same in both, as is a request from a caller that has just started.
A client that saw the cluster grow could refuse the lone node. That was not tried. It would protect neither a restarted client nor a plain HTTP caller, so the assumption would stay.
