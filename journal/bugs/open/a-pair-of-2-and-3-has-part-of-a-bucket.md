# A pushing pair of Prometheus 2 and 3 gives a clean part of a bucket (open)

**How it showed.** Of 40 healthy hosts, `le="1"` selected about half and `le="1.0"` the rest. A share that was 1 in the Prometheus 2 was a clean 0.53. A pattern for both spellings is right.

**Found by.** An independent test of clients. Another, of pairs, found the faults of the attempt below.

**Cause.** Each host is shown from the replica that came first, in that one's spelling. A series is not named while answers have it under another spelling.

**What failed.** Commit 62604af6 took a respelt bound for a series that the Prometheus 3 lacks, so that the 2 got all turns. It was undone for two bugs of its own.
- A few such bounds outweighed a series that the 2 really lacked, which stayed hidden and withheld for good. The spelling may only break a tie.
- Turns moved in calm, and [each change of spelling can move a quantile](respelt-bounds-make-quantiles-spike.md). A healthy pair paged for 4 of 20 hosts as it started.

It also left the other spelling to a host that only the 3 scrapes. To name the hidden spelling would withhold such panels for as long as the versions differ.

**Fix.** It needs windows that span both spellings, or an absence that concerns only the selectors which match one and not the other.
The ledger of clean time, the status of hosts and the scopes' filters all take an absence to concern every reader of its series.

**Test.** `TestAPairOfPrometheus2And3ShowsAllHostsInOneSpelling` and `TestAHostThatOnlyAPrometheus3ScrapesIsNotLeftOutOfABucketInSilence` in `internal/query` are expected to fail.
`TestASpellingDoesNotHideWhatOnlyThePrometheus3Has` fails with the attempt.
