# After an outage, a series that was pushed once held its host's watermark for as long as the host caught up

**How it showed.** In seed 17 of the simulation on Raft, a watermark was 25 s old, which is more than its oracle allows. No value was wrong.

**Found by.** The full test run, after new refusals had given every seed another story.

**Cause.** A late sample began a series just after a power cut. Its host then drained a backlog, and each batch that made up ground renewed the wait for all its series, though the backlog had long passed that one's next turn.

**What was tried first.** Counting that series' wait from its own arrival. No timer fires then, so nothing changed.

**Fix.** A series with one sample loses that excuse once its own queue has moved since the outage, and the rest of its host is over 10 s past its turn. It is then named, and counts against no group.

**Test.** That seed of `TestOnRaft`, which CI runs.
