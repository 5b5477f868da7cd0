# A cut did not fix `vouch_producer_up` and its like

**How it showed.** Asked again at its cut, as by the link in a page, a query on `vouch_producer_up`, `_absent` or `_incomplete` lacked a gap that had been filled since, and had a host's later labels.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** These series were made from the newest roster.

**Fix.** A client's query makes them from the rosters at its cut, and pairs hosts with their successors there too.

**Test.** `TestACutFixesWhatIsSaidOfProducers` in `internal/ruler`.
