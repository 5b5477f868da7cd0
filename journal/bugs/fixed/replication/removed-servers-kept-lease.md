# Two servers that were removed as they were cut off kept leases that nobody waited for

**How it showed.** Two servers were cut off together, and drained just then. A late sample was acknowledged after 1.6 s, and one of the two then gave a clean answer without it.

**Found by.** The outside review of 0.2.

**Cause.** A lease was revoked once no present member heard its holder. The two had not learned that they were gone, so each still counted on its contact with the other.

**Fix.** Whoever was heard within a lease's term must have lost contact too, member or not.

**Test.** `TestNodesThatAreRemovedAsTheyAreCutOffKeepTheirLeases` in `storage/lease`.

**Cost.** If a server dies within 6 s of another's removal, late samples wait out its whole lease.
