# `vouch compare --sender` fails a sound move where the import ends (open)

**How it showed.** A replica's history was imported beside its live pair. Windows that spanned both were `DIFFERENT`, for as long as the range had them.

**Found by.** An independent test of the guide to moving over.

**Cause.** That replica's history belongs to the sender `import`, which `--sender` leaves out.

**Fix.** None has been tried.

**Test.** `TestCompareWithASenderPassesWhereItsImportEnds` in `cmd/vouch` is expected to fail.
