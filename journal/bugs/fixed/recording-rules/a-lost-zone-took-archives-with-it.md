# A lost zone took archives with it

**How it showed.** Six servers lost one of three zones, and some rules lost up to a week of archived steps.

**Found by.** An independent test of the cluster.

**Cause.** Each block rewrites its file, whose second copy went to any peer.

**Fix.** It goes to another zone, if there is one.

**Test.** `TestAFileIsSavedOnlyOnceASecondZoneHasIt` in `storage/filestore`.

**Cost.** Archiving waits while all other zones are down and not yet given up.
