# In two seeds of the simulation, a watermark is past a required host's seal (open)

**How it showed.** Of 800 new seeds of `TestOnRaft` on `161b76cd`, 2005 and 2107 fail with "is required, but has sealed only". That may be a wrong answer, or the oracle's fault.
On `77261f1c` both pass, but the log's changes give each seed another schedule, so that shows no fix.

Other seeds are too cautious. A host is said to have a gap though it lacks nothing in 1198, 2135 and 2150 of the first build, and in 2150 and 2402 of the second. The watermark is held back in 2249 of both, and in 2256 and 2444 of the second.

**Found by.** A run of new seeds.

**Cause.** Not traced.

**Test.** None. On `161b76cd`, run `go test ./tools/sim -run OnRaft -first 2005 -seeds 4`.
