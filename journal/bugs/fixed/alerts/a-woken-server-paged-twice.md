# A server that woke from a pause paged the next episode twice

**How it showed.** `TestTheWebhookHearsEveryBeatOnceWhileServersFail` doubled one page in four runs of six. That had been put down to [a risk that cannot be avoided](../../../limits/two-episodes-share-one-page.md), which should be 1 in 300.

**Found by.** An independent run of `tools/alerts -long`. A log of every post then showed the same three steps in all four failures.

**Cause.** The notifying server slept for 35 s, and another told Alertmanager that an episode had ended. On waking, the first posted that end too, and dated it by its own post, 30 s after the real one.
If the next episode began within a second, the link feared that Alertmanager had not flushed in between, and sent the episode apart as well. The test starts an episode every 2 s, hence half its runs.
The wrong rule was that what is news to one link is news to Alertmanager.

**Fix.** A link that is over 3 s late with an end, which is as soon as another server can have taken over, first reads Alertmanager's list. The end is news only if the alert still fires there.
That also saves a page. An end was never taken for news by a successor, or by a link whose first post of it had failed, even if nobody else had sent it.

| option | outcome |
| --- | --- |
| Date the end by the ledger | Not built. After an outage of Alertmanager the end is old there and new to Alertmanager, so a page would be lost. |
| Go by the receipts | Not built. They are given only for new episodes, so that would pass the test, which has many, and fail in a quiet cluster. |
| Receipts for ends too | Not built. It changes how the log is applied, and a server can die between its post and its receipt. |
| **Ask Alertmanager** | Kept. The test then passed in 12 runs of 12, six at a time on three cores. |

**What failed.** Ten whole runs of `tools/alerts -long` at once starved three cores, beside a disk whose syncs took 300 ms, and pages came over 30 s late. The fault tests then doubled pages in every run that got so far. One double was traced: the woken server's ledger was half a second behind,
so it posted the old end just after another server had posted the new start. It now posts no end if the list has a later episode. The others were not traced. Rules that are so late must catch up, which is the limit's case.
After that fix the test ran five times on a busy machine, with its data in memory. Two runs passed. The others failed before they judged any page, since [a restarted server was still backfilling](../summaries/learning-kept-a-server-unready.md) after two minutes.

**Cost.** One request for the list after an outage or a change of the notifying server. Late ends wait for it, for 5 s at most, and new pages do not.

**Test.** `FuzzAServerThatWakesWithAnOldEndingPagesNobodyTwice`, `TestAnEpisodePagesIfAnOutageEndsJustBeforeIt` and `TestAServerThatWakesBehindDoesNotEndTheEpisodeThatAnotherHasJustSent`.
