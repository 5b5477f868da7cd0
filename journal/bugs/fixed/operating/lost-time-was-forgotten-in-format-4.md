# Time that was lost in format 4 was clean again after a restart

**How it showed.** By reading, and then in a test. A cluster is recovered or restored while it is still in format 4, as with `--hold-format` or a founder that is down. Answers warn of the lost time until the server restarts. Those of a server without the shard never do.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The roster notes the span in any format, but format 4 has no room for it in a checkpoint or in a mirror's feed.

**Fix.** The store writes such spans to a file of its own before any checkpoint can pass them, and tells the other stores with its inventory, where an older version ignores them. Queries read them beside the roster's. A backup has the spans only if the roster still had them when the format rose.

**Test.** None now. The code went when [format 6](../../../decisions/operating/format-6.md) ended clusters of mixed versions.
