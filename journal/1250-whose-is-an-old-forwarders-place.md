# Whose is the place of a forwarder of 0.8.0?

**The problem (K170).** Release 0.8.0 named a forwarder by a 32-bit hash of its target, so `/an` and `/c0` share a name. The [fix](bugs/bug-loss-53-forwarders-names-collide.md) gives each target its own, and lets the first to start inherit the old place. If that is a new target, and the owner is stopped, it skips the earlier events.

**No rule can keep both the owner's place and the newcomer's events.** Take two clusters of 0.8.0 with the same events. One has forwarded them to `/an`, and the other to `/c0`. Then start this release's forwarder to `/c0` on each.
It must deliver all events in the first, and none in the second. But its command is the same, and so is all that it can read: the record has only a name, channel, version and cursor. The cluster never saw the URL, and a webhook has no way to say what it has got.

So someone must be given up, or be asked:

| Rule | The colliding newcomer | Every other forwarder without `--name` |
|---|---|---|
| Never inherit | Gets all | Repeats all events that are kept, also those from before its `--from now` |
| Refuse to start until told | Gets all | Stops at the upgrade, and loses events if nobody notices before they expire |
| Inherit only a place that was saved lately | Still skips if the owner has just stopped | Repeats if it runs from a timer |
| **Inherit, unless another process still saves it** | Skips the earlier events | Goes on |

The first is the only one that never skips and needs nobody, and it keeps the promise of delivery at least once. It was not taken, because it would send every receiver up to a day of old events, to protect a pair of targets that few clusters have, and only until the owner's first start on this release.
The skipped events are not gone. The log names each takeover, and `--from oldest` delivers them.

`ForwardIT.orWhoIsStopped` stays expected to fail. It and `aPlaceThatAnEarlierReleaseHasSavedGoesToOneForwarder` are the two clusters above, so no program passes both.
