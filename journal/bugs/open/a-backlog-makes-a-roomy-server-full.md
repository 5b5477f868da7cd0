# A backlog can make a server refuse new series, though it has room (open)

**How it showed.** Series, summaries and caches took about 30% of `--memory`. After 45 s without the gateway, a server called itself full, and refused 161 of 400 new pods with a 400. Senders drop such samples. They are named as `limited`.

**Found by.** An independent test of overload.

**Cause.** Not traced. It remained once [the backlog shrank](../fixed/ingest/readers-kept-a-backlog-from-shrinking.md).

**Fix.** None yet.

**Test.** None. It takes 5,000 hosts on busy cores for minutes.
