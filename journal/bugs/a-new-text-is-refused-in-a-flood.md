# In a flood of new queries, one that summaries could answer may be refused (open)

**How it showed.** While thousands of one-off queries a second are being refused, a dashboard that a server has not seen before gets a 429 for some of its panels.

**Cause.** Only parsing a text shows that summaries can answer it, and a flood that is parsed takes the cores from all the dashboards that are open. So a server looks at 250 new texts a second for each exact slot.

**Fix.** None. Any bound on that work refuses some new texts unread, and no bound lets one reader stop a server. Texts that are in the plan word for word could be let through, which was not built. A text that has been looked at once always is.

**Test.** `TestSummariesAnswerANewTextInAFlood` in `internal/query`, which is expected to fail.
