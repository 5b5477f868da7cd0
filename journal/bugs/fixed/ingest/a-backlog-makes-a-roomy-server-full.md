# A backlog can make a server refuse new series, though it has room

**How it showed.** Series, summaries and caches took about 30% of `--memory`. After 45 s without the gateway, a server called itself full, and refused 161 of 400 new pods with a 400. Senders drop such samples. They are named as `limited`.

**Found by.** An independent test of overload.

**Cause.** All of the heap that no owner counts was taken for series. A backlog takes much for a while: its absences, its changes, and the rounds that mend it. It remained once [the backlog shrank](readers-kept-a-backlog-from-shrinking.md).

**Fix.** During a backlog and for five minutes after it, series are taken to have grown by no more than four times what the catalogs' count has. The rest is excused, up to 15% of the memory, so a flood under a backlog is still refused in time. What has stayed for half an hour counts, since some fleets always have late samples.
Counting each structure of a backlog instead was not built: there are many, and the next would be forgotten.

**Cost.** Growth that the catalogs do not show, such as a further replica's, may reach 75% in place of 60% meanwhile. A server has no calm to go by in its first minute.

**Test.** `TestABacklogsMemoryIsNotTakenForSeries` in `internal/server/capacity`. The whole story takes 5,000 hosts on busy cores for minutes.
