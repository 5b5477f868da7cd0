# A replica's late queue can revise a clean answer beside a collector (open)

**How it showed.** A collector removes a target that a replica keeps, whose queues are 25 s apart. A sample for 90 s was published after the watermark had reached that time.

**Found by.** A developer, in generated worlds. It has not been shown with real senders.

**Cause.** Not known.

**Fix.** None yet.

**Test.** `TestAReplicasLateQueueRevisesNoAnswerBesideACollector` is expected to fail.
