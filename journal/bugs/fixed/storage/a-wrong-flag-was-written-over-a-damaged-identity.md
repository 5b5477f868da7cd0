# One start with a wrong flag, on a damaged `server.json`, had the right flag refused for good

**How it showed.** With that file damaged, `vouch up` was run without the `--shards` that the cluster was made with, and failed. Run again with it, the server refused, and advised the wrong number.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The file was written anew from the flags before the log or any peer had checked them.

**Fix.** In a folder that has a log, it is written only once the server has caught up, or a peer with the same settings has given it the format.

**Test.** `TestWrongFlagsAreNotWrittenOverADamagedIdentity` in `tools/e2e`.
