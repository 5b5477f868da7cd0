# The web page was green over refusals, and showed other numbers than it said

**How it showed.**

| steps | the page showed | cause |
| --- | --- | --- |
| Two servers return after 80 s. | A green demo over six refused panels, and a green Alerts tab. | Late hosts counted as reporting, and a rule as decided until it had stalled for two minutes. |
| Copy link, and open it. | Other numbers. | The link had the time of the click. |
| Run a query on a frozen server. | The query before, as Complete. | Only a reply replaced a result. |
| Graph 7 days of a cluster that is 20 minutes old. | "No series match", complete up to now. | It ignored where the last step was. |
| Restart a host. | 20 of 20 complete, and 1 missing. | A host with a gap is both required and named. |
| Reconnect the demo's depots. | One dip. | A group may lack one host, which is a quarter of such a depot. |

It also left out an alert's `description`, said that no producer matched beside a graph of presence, listed its own poll as a recurring query, counted an error's place in bytes, let a long text push columns out of view, and showed one banner twice.

**Found by.** An independent test in Chromium.

**Fix.** A headline is green only if no host is late, no panel refused and no rule's step overdue. A link has the answer's own time, and a table of several queries is brought to one time. A result leaves the screen a second after the next query is sent.
A graph's certificate gives its last step. The demo's panels by depot ask with `min_coverage=1`.

**Test.** `tools/browser/truthful_test.go`. The dip has none, as it was seen once.

**Cost.** A table of several queries may ask some of them twice. If all rules have intervals of a minute or more, the Alerts tab turns amber only 15 s after a step is due.
