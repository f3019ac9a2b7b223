# A mark in doubt

A mark that has ended as `unknown` may still be in a proxy or in a gateway's log. All three clients sent the object's next write all the same, so a claim could apply after its release. [1155](1155-two-gaps-that-stay-in-the-clients.md) had tried to wait for the last attempt's deadline, which held reports up for 75 s.

| Option | Against it |
|---|---|
| Marks name the mark that they follow, and the ledger refuses the earlier one | It needs level 8. The ledger cannot tell a late copy from the caller's own retry, which must still apply. |
| The client spends the key on a mark that cannot match | The same: a retry from another client or route would be `invalid`, and `verify` makes such retries. |
| **The client sends the mark again, until it has an outcome** | A claim that its caller has given up now applies for certain, where it only might have. |

The last needs nothing new from the cluster, since a key gives every later copy the first outcome. So it holds with nodes of 0.8.0 too.

- Only marks and removals wait. Versions order reports, and a mark that comes after a report is judged by that report, as any later mark would be.
- A mark whose caller got an `until` must not be sent again. That time is at most about two seconds away, so the next write waits three. Python does the same for a withdrawn mark.
- A doubt ends after 90 s, when no attempt is valid any more.
- A mark that found no room leaves no doubt. Behind a proxy it reads `unknown`, and its repeats would keep out the releases that make room. So one gap stays: a copy is held on its way, a later attempt finds no room, room is made, and the copy comes after the next mark.
