# A pushed target that dies pages later than 30 s after its scrape was due

**How it showed.** At an interval of a minute, `up` became 0 after 78 s, and after a single sample it takes 5 minutes. Version 0.2 promised 30 s.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** It is the price of [not paging for new and removed targets](pushed-targets-page-as-dead.md). Until its stale markers come, a target that Prometheus has removed sends just what a dead one does, which is nothing.

**Fix.** None is possible. Take a Prometheus that scrapes one target every minute, and pushes. In one history the target is removed, and the next request has its stale markers, 66 s after a scrape was due. In the other the machine dies, with that Prometheus. Until then the requests are the same, so a page at 30 s would come for every removal too, and is false. That all of an origin's targets fall silent together cannot settle it either, since a discovery can drop them all. A target that dies while its Prometheus lives pages at once, by its own `up` of 0. So the wait is only for intervals over 18 s, and both histories are named at once. A target that a collector scrapes does not wait.

**Test.** `TestAnAgentThatDiesSendsWhatOneThatRemovesItsTargetDoesUntilTheMarkers` and `TestAnAgentThatDiesAfterOneScrapeSendsWhatASlowOneDoes` in `internal/ruler` each play both worlds. Their bytes are equal until 14 s before the page, which is the time that the last request is given to arrive, and a step.
