# A target whose labels changed was counted twice for a while

**How it showed.** A label was added to ten targets that were scraped every 15 s. For 25 s their sum was too high in clean answers, as much as 19 for 10, and that paged. The history then had anything from 5 to 11. Version 0.2 does the same.

**Found by.** A developer, with the script of a tester of the clients and connectors.

**Cause.** To the library it is another target, with another turn. The old one's stale markers were dated at its own next turn, and written only an interval later, in case it came back.

**Fix.** A removed target passes its series on to a new one with the same URL and producer, as it does to one with the same labels. They then end at the very scrape at which the new ones begin, in the same batch. After a restart it first waits until discovery has surely dropped it. A target whose producer or URL changes along with its labels is still one that goes and another that comes.

**Test.** `TestATargetWhoseLabelsChangeIsNeverCountedTwice`.
