# An outage of Vouch resolved an alert on presence

**How it showed.** `count(present_over_time(belt:rate[10s])) > 2` fired throughout, until two of three servers were frozen for 70 s. It resolved for 13 steps of 23, and paged again.

**Found by.** An independent test, on real processes.

**Cause.** The reading `Heard`, in which senders that the cluster could not have heard go on, only kept alerts from beginning. But a rule can be true *while* samples come, too.

**Fix.** An alert ends, or leaves `pending`, only if it is false in that reading as well. Otherwise it is unknown.

**Test.** `FuzzNoTroubleOfTheClusterChangesAHealthyHostsAlerts` puts 30 such rules through six troubles, against the same host with none. It failed for five of its ten spellings, on raw and recorded series alike.
