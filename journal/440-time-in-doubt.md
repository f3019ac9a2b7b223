# Nothing ages while the cluster may be down

This closes what [377](377-three-wrong-answers-that-were-left.md) left: a claim whose `expires` fell in the first second of an outage ended then.
Cuts go on while the ledger is stalled, each aged the marks, and the downtime was granted a second later. A fence's `expired` leave would have had the same fault.

## Options

| Design | Why not, or what it costs |
|---|---|
| Marks age only up to the last stored step, as [362](362-tables-fences-and-events.md) planned for fences | An idle ledger syncs every 400 to 500 ms, so every mark on a healthy, idle cluster would end that much late. |
| Marks age only up to `settled` | The same, by one idle cut of 100 ms |
| Every cut that serves nobody is downtime at once | A lookup's cut that passes a batch on its way to the disk would be a downtime, and move all expiries. |
| **The marks' clock stands while time is in doubt** | A mark can last up to 250 ms too long while a write is awaited. Otherwise it ends at its `expires`, as before. |

Only the last was built. A cut shows service if it commits a write. It also does if no batch waits, some gateway takes writes, and there has been no break for a second or since the last write.
Any other cut carries the time in doubt, and `MarkClock` stands at its start. If that time passes 250 ms, it becomes downtime. The timers of fences run on the same clock.

The clock no longer goes back, so a downtime lost its field `expiredThrough`, and the judge its own memory of the last service.
The least downtime fell from 1 s to 250 ms, which was already the limit of a break: with 1 s, a stall of 400 ms still ended a claim.

An outage in which nobody tries to write is still noticed up to a second late. A claim that ends meanwhile would have ended without the outage too.
So would one whose renewal takes under 250 ms and is sent later than that.

## Results

All ledgers stall 60 to 900 ms before a claim ends, for 0.4 to 5 s, and its holder renews. The claim was lost in all six cases before, and is in none now.

My first build failed `aClaimHasTheRestOfItsTimeAfterAnOutage`: the distrust after a break outlasted the first write, and with the lower limit it became a second downtime. A write now ends it.

The simulation's oracle reads the steps, and stays exact. `verify` cannot see them. It now lets a mark pass for 250 ms after its end, unless a write is known to have applied since.
