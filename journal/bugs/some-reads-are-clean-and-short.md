# Some reads are clean and too short (open)

**How it showed.** A relabelled recorded name is empty by its label. A rule that reads itself forgets under a short retention. A restarted server has no past of `vouch_producer_up`. A replica's remote read is empty. Imports miss some archived steps.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Rules are pruned by their syntax, lost history is not reported, and remote read keeps the replica's matcher.

**Fix.** None yet.

**Test.** None yet.
