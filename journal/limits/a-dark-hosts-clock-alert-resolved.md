# A dark host's alert about its clock resolved (a limit)

**How it showed.** `node_time_seconds - timestamp(node_time_seconds) > 5` fired, and its host fell silent. Once the host was presumed down the alert resolved, though nothing had been heard or edited.

**Found by.** An independent test, on real processes, of [the second fix for dark hosts' alerts](../bugs/fixed/alerts/a-dark-hosts-alert-resolved.md), which caused it.

**Cause.** The reading `Resumed` moves the times of samples and not their values. So a value that is a time lags `time()` and `timestamp()`, and the rule reads as false.

**Fix.** That reading ends no alert whose rule has such a function and a selector under one operator, other than `and`, `or` and `unless`. Nor does it if a recording rule behind the alert calls one. For those rules that part of the earlier fix is undone, since a false resolve is worse than a late one.
Moving the values too is not possible, because nothing says which of them are times.

**What is left,** which is also the cost. Such an alert outlasts an edit or a closed gate, until its host is back, retired or replaced.

**Test.** `TestADarkHostsAlertAboutItsClockStays` in `internal/ruler`. `TestADarkHostsAlertAboutItsClockOutlastsAnEdit` pins the limit.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. The alert stays while its host is unknown, which is the safe side.
