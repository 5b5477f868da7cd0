# With one replica away, each alert that resolved named its host

**How it showed.** A replica died, and later the other ended an alert or a recorded series. Its host was a `gap` until five minutes after the death.

**Found by.** An independent test with a real pair.

**Cause.** Once a target's last series has ended, its owner does not have that target, and the dead replica's absence counts. The exception for a series that a good scrape has ended needed an `up` in the target, and a result's has none.

**Fix.** A result that its owner has ended lacks nothing, while that one scrapes the host well. If the other replica was only cut off, and its backlog has the result, that time is named afterwards.

**Test.** The script `pairs/results.txt`.
