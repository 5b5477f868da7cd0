# A pushing host that dies as another of its kind is added pages nobody (open)

**How it showed.** A host was added, and a minute later another with the same jobs and labels died. `up == 0` stayed quiet. Answers named the dead one.

**Cause.** Any silent producer could be replaced by a newcomer of its kind.

**Fix.** A collector's target now pages all the same, unless it has the labels of a pod: a collector ends a target that is removed, and signs off a host that is meant to go. A pod whose node has died is still replaced. For a pusher there is no fix. Take a pod that pushes `up` under nothing but `job` and `instance`, and exits a minute after its successor has started, and a host with those labels that dies a minute after another was added. Both send the same requests at the same times, and then nothing. Paging for both would page for every pod of every such deploy, until it is retired a day later. Answers name both.

**Test.** `TestWhoPagesThoughAnotherHasJustStarted` in `internal/ruler`. `TestAHostThatDiesAsAnotherOfItsKindIsAddedPages` is expected to fail.

**Cost.** Machines that are replaced on purpose page unless their collectors have `--sign-off`, as those that are scaled down always did. Before format 5, only a server that holds the host's shard knows that it had a collector.
