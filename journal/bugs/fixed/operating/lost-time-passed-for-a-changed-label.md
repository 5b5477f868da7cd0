# After a restore, a series that was sent again excused its neighbour's gap

**How it showed.** After a restore, a sum over a host's two series was shown at steps for which one of them had no sample. The host was named, and the answer warned of the lost time, but the group was not withheld.

**Found by.** [An independent check](../../../checks/promise-check-11.md). Two of five more runs with a restore showed it again.

**Cause.** A series without `up` does not count against coverage if another of its metric begins or comes back at the turn at which it stops, since that is how a changed label looks.
In lost time, a series begins and stops wherever its sender happens to send it again. In one run, one series had the turn of :32 sent again, and the other those from :33 on.
In the other, a queue sent its last lost samples again and stalled, at the very turn at which the other queue resumed. That excused it until long after the restore.

**A wrong guess.** We first looked for a hole in the gap itself. In 1,500 random orders of resending one series, every lost turn was named and withheld. It takes two series.

**Fix.** The gaps that a restore leaves have the reason `Lost`, and so do the pieces that resent samples leave of them. Nothing is excused if a series of its metric has such a gap at its first turn, or at the one before.
A series that was already excused at the backup stays so. Going by the shard's lost time would have been simpler, but that does not cover the backlog of a host that was dark at the backup.

**Cost.** A label that really changes in lost time withholds its group until the old series ends, which takes five minutes.

**What was no fault.** In a third run, a series lacked its sample of :04.358 and was not named. The checker had itself sent it an extra sample at :04.309. That is the same request as the turn's own sample from a timer that is 49 ms early,
so it is [a limit](../../../limits/losses-that-look-healthy.md). The answer still warns of the lost time. The first check's records were not kept, so that its unnamed series were of this kind is inferred from their shape.

**Test.** `resent_test.go` in `internal/query`. Three recorded runs with a restore, among them seeds 9437 and 9440, then named and withheld all that they should.
