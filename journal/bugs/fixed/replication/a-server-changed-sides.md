# A server went over to the other side of two recoveries, and took its side's only copy of a shard

**How it showed.** Both sides of a partition had recovered. Two servers of one side were down for 10 s as the network healed, and the third went over. When the operator emptied the other side, as the guide says, one shard had no copy left.

**Found by.** A tester of that fix.

**Cause.** [Whether a history has been used](rival-recoveries-dropped-acknowledged-samples.md) was read from the members in touch. The third server had none of the new entries itself.

**Fix.** A member takes its history to be used while somebody is out of touch whom the rival has done without, and its own history has not. The histories say who that is, so it outlasts a restart.

**Test.** `TestTwoRecoveriesThatEachKeptAStreamKnowOfEachOther` in `internal/log/consensus`.

**Cost.** A side that has taken nothing gives way only once all its servers are back, or an operator empties it. Nothing that is stored or sent has changed.
