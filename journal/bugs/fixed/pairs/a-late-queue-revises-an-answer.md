# A replica's late queue can revise a clean answer beside a collector

**How it showed.** A collector removes a target that a replica keeps, whose queues are 25 s apart. A sample for 90 s was published after the watermark had reached that time.

**Found by.** A developer, in generated worlds. It has not been shown with real senders.

**Cause.** There were two. The collector [excused the replica after its last turn](an-up-far-ahead-of-its-series.md). And an overdue standby is not waited for, though its scrape just before the leader's turn is published if the leader leaves that turn out.

**Fix.** The first is fixed, which took 20 such worlds of 384 to 12.
In the rest, the answer comes before the collector has sealed past the turn that it leaves out. Until then it has sent the same, at the same times, as one that goes on and has every scrape.
Answers already wait until the standby is overdue. To wait longer, or to name the host, would let a late or dead standby spoil a healthy collector's answers.

**Fix, later.** [Each turn went to one sender](../../../../docs/pairs.md). The late sender's scrape gets no time of which an answer may have been clean.

**Test.** `TestAReplicasLateQueueRevisesNoAnswerBesideACollector`.
