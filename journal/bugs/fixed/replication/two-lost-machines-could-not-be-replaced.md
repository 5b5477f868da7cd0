# After a recovery, two lost machines could not be replaced one at a time

**How it showed.** Two machines of three were gone. After `vouch recover --without b,c`, a new server joined, and `vouch remove b --wait` never ended. Nothing was taken or answered meanwhile.
With one spare machine there was no way on, since a second removal is refused. `vouch status` said only to bring back b or c. The loss of one of two zones did the same.

**Found by.** An independent tester, who followed the manual.

**Cause.** A replica moves only while the other owners are whole, or have been given up too. The second lost owner had not been removed yet, so the move waited for it, though the recovery had taken its vote.

**Fix.** A lost replica does not wait for an owner that is away and has no vote in the group. That is read from the group as it is now, so nothing has to be undone if the server returns.
Once a log is recovered, its outage says to join a server and to remove the old one.

**What failed.** Not waiting for any owner that is down also ends it, but begins moves while a voter is away, which a test forbids.
Marking all of `--without` as given up was not tried: the first newcomer could take the place of the wrong one, and the removal would still wait.

**Cost.** None.

**Test.** `TestOwnersThatARecoveryDidWithoutAreReplacedOneAtATime` and `TestAnOutageAdvisesNewServersOnlyOnceItsLogIsRecovered`.
