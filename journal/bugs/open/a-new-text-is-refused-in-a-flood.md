# In a flood of new queries, one that summaries could answer may be refused (open)

**How it showed.** While thousands of one-off queries a second are being refused, a dashboard that a server has not seen before gets a 429 for some of its panels.

**Found by.** The outside review of 0.2.

**Cause.** Only parsing a text shows that summaries can answer it, and a flood that is parsed takes the cores from all the dashboards that are open. So a server looks at 250 new texts a second for each exact slot.

**Fix.** In part. A text that the plan has word for word, declared or learned, is let through, as is one that the server has looked at once. What is left is another spelling of a planned query.
Until it is parsed, that cannot be told from a text of the flood. Looking at both lets one reader take the server's cores, and so does ignoring spaces, since a flood can vary those without end.

**Test.** `TestSummariesAnswerANewTextInAFlood` in `internal/query`, of which the part about another spelling is expected to fail.
