# An overload could keep a dead host from being named (a limit)

**How it showed.** In a review of [the bound on a few senders](../bugs/fixed/pairs/two-senders-pause-absence.md). While more than eight hosts were refused, their shard declared nobody absent, however long that lasted. A gateway whose queue was full, or that held up over 64 senders, paused every shard.

**Found by.** A reviewer of an earlier fix.

**Cause.** A tick had room for 16 refused producers and 64 origins, and for one flag that paused everybody.

**Fix.** A tick now lists all who are kept waiting, in 12 bytes each, and the roster pauses only those. Answers wait for them for three minutes at most, since a rule over the whole fleet is not decided meanwhile. Then they are named, and still page nobody. A gateway tells 2,048 senders apart. Beyond that it speaks for all pushers, or for all producers if they are its own targets. It used to drop those beyond 1,024, and to list a random 64 in each tick, so a healthy one could page.

**Limit.** A host whose samples wait behind a refused push has sent the cluster nothing, dead or not. It pages 30 s after its sender gets through. The same goes for every host while [no owner of its shard](../bugs/fixed/alerts/one-isolated-server-mutes-pages.md) takes batches, or a server's relays are all in use: a request that is not read looks like one that was not sent. To page for all that are silent would page for healthy hosts in every such outage. `VouchRulesUnknown` pages instead.

A write token can say that any sender is held up, or make up [a receipt](../bugs/fixed/storage/disks-that-fail-together-said-nothing.md) and so have time named as lost. It needs neither, since it may send the dead host's samples itself.

**Test.** `TestAHostThatDiesBehindARefusedSenderPagesOnceTheRefusalEnds` pins the limit. `TestManyHostsThatAreRefusedAllTheTimePauseAbsenceOnlyForThemselves` in `internal/storage/store`, `TestAStormHoldsUpNobodyElseAndIsTurnedAway` in `internal/collector/uplink`, and `TestAHostThatDiesWhileManyAreRefusedPages` in `internal/ruler`. `TestAHostThatDiesBehindARefusedPushSendsWhatAHealthyOneDoes` has the limit's two worlds.

**Reopened.** This was listed as a limit. Equal bytes show only that two histories get the same answer, and not that it must be this one.

**Once listed as:** An overload, or a write token, can keep a dead host from being named.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. Its twin holds: a push that is refused unread says nothing of its hosts.
