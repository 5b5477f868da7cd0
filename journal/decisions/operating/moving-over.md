# A guide that a test follows

> Current. The order of the guide's steps, and a test that follows them.

A guide to moving over is only worth having if its commands work, and they stop working as flags change.
So a test reads the commands out of [the guide](../../../docs/moving.md) and runs them against a real Prometheus, with DNS and HTTP discovery, rules, an Alertmanager and a day of history.
All 14 of its range queries get Prometheus's answers to within 1e-12, before and after Prometheus is stopped, and the move itself pages nobody.

## The order of the steps

These were reasoned about, and only the chosen order was run.

| order | what goes wrong |
| --- | --- |
| import, then start remote write | The time between the snapshot and the first push is a gap, and stays named for as long as samples are kept. |
| start collectors, then import | Two scrapers have different timestamps, so the import has to be cut off by hand at the right moment. |
| **remote write, then the snapshot, then rules, and scraping last** | A sample that comes both ways has one timestamp, and is saved once. Both systems send the same alerts, which Alertmanager takes for one. Only the last step has an overlap, of about one scrape. |

## What the test had to get around

- **DNS discovery reads `/etc/resolv.conf`, and asks port 53.** So the test runs itself again in a network and a mount namespace of its own. That also lets it use the guide's addresses as they are printed.
- **A day cannot be waited for.** Each series of a real node exporter gets a made-up day that leads up to its real value, every 15 s, and `promtool` writes that as blocks. From then on the samples are real.
- **Debian's Prometheus is 2.42, and our engine is 3's.** They disagree on a sample at the very start of a window. The test puts its steps at a millisecond of the second that no sample has.
- **Remote write adds the external labels**, which Prometheus's own answers lack. The guide now says so, and the comparison leaves that label out.

The first version waited 70 s for its first page. The rule was true of the history alone, so it fired before Prometheus had discovered its Alertmanager, and Prometheus sends again only after a minute.

It scrapes every 2 s, and takes about 100 s, also on two cores. With `-long` it scrapes every 15 s. One such run named no gap at the handover from Prometheus to the collector.
Not tested: Grafana, a pair of Prometheus servers through all the steps, and native histograms in the history.
