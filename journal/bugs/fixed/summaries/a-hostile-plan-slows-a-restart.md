# After a crash, a plan full of hostile queries held up the servers and their dashboards

**How it showed.** In the ten-minute run of `tools/hostile`, on eight cores of a busy machine. After its crash the dashboard was back in 99 s, and then had a p99 of 249 ms, against a limit of 118. In another run the servers were not ready in two minutes.

**Found by.** The project's own tests or fault scenarios.

**Cause.** A server sheds the views that cost too much by what it has measured, and after a restart it has measured nothing. So it computed each of them in full, in the same jobs as the dashboard's steps, and shared out its cores only afterwards. The replicas that copy then found those steps overdue, and computed them too. Profiles had three quarters of all time there, and the other jobs waiting for turns.

**Fix.** The first job for a view stops if each of its first three producers takes over four times what a plain view may. The cost is estimated from those, and the cores are shared out at once. A view that fits is then computed as before. A replica that copies leaves costly views alone, unless a rule needs them. In the next run the dashboard was back in 50 s, with a p99 of 11 ms.

**Test.** `TestACostlyViewIsShedBeforeItHasBeenComputedInFull` in `storage/slabs`, and `go test ./tools/hostile -timeout 20m -attack 10m`, whose runs are [in the journal](../../../decisions/queries/request-budget.md#the-runs-for-030).

**Cost.** A costly view that fits has three producers evaluated twice.
