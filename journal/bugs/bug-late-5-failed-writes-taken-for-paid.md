# Failed writes were taken for paid, pushed out or dated late

**Found by** the independent tests of freshness and of histories, run by a model, on real processes. Known 5 and 16 are the same kind.

**How it showed.** After failed renewals, fresh results offered a claimed driver as free. Other failed writes made results stale late or not at all after a short pause, behind many that had applied, or among large ones.

**Cause.** A write counted only once a copy had found it missing. A mark without a key never was, a full queue dropped its oldest debts, and several rules excused a write by whose fault it seemed to be.

**Fix.** A write has [a ticket](bug-late-3-unheard-refusals.md) from its earliest possible arrival, and counts until it is shown to have applied. The excuses are deleted. Tickets that find no room merge into one for their space, which can only lapse.
A copy answers only once it has reached the time of the try. A renewal is missing unless the claim lasts as long as it would have made it.

At first a renewal of a claim that was gone always counted as missing. A simulated zone's return then stayed stale for too long. Each copy now notes in memory when marks last expired, so a claim that was released or never won excuses the renewal.

**Cost.** A write that a waking node refuses counts from the start of the pause, and a late duplicate counts until its outcome. A sender's own narrow link makes its space stale. Refusals for a space's rate are now read. In return, a failed write makes no other space stale.

**Tests.** `UnheardFailuresTest`, whose case of a renewal was expected to fail before, `DebtsTest` and `LacksTest`. All seven scripts pass unchanged.
