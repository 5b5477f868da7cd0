# `vouch rules delete` said "Deleted" for a name that no file had

**How it showed.** With a misspelt name, or the path of a file that was loaded under its base name, the command succeeded, and the rules ran on.

**Found by.** A tester of the operator's tools.

**Cause.** The API answers 200 if there is no such file, so that a deletion can be sent again.

**Fix.** The command first lists the files, and fails if none has that name. The API is as it was.

**Test.** `TestARuleFileThatIsNotThereIsNotCalledDeleted` in `cmd/vouch`.

**Cost.** A script that deletes a file twice gets an error the second time.
