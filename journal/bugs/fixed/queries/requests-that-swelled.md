# Small requests swelled a hundredfold as they were decoded, and lists as they were encoded

**How it showed.** With `--memory 512MiB`, remote reads of 50 KB took a server to 2,834 MiB, reports of scrape errors to 956, and one `explain` to 490. Four reads of the metadata took it past 4 GiB, as did twelve of the scrape errors, and pages of a fleet with long names took it to 3,227 MiB. A search of exemplars went on after its client had left. An OTLP export of 8 KB took a gateway to 1,826 MiB, and another made its handler panic, so that it had no reply.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A body was bounded in bytes, and an empty item takes two or three. Most lists were not charged to their requests, and that of series not for JSON's escapes. Exemplars were matched with no meter. OTLP's translator takes a hundred bytes for a bucket, and makes a list of attributes six times as long, which Prometheus's labels cannot hold.

**Fix.** Items are counted before they are decoded, and refused or charged. The reply to any read is measured, with its escapes, and charged before it is encoded. The search of exemplars is timed like any other match. An OTLP point is refused if it has over a million buckets, or if its lists and maps make over 1 MiB of text.

**Test.** `TestABodyOfTinyItemsIsRefusedBeforeItIsDecoded` and `TestAListIsChargedForItsEscapes` in `server/api`, `TestASearchOfExemplarsEndsWithItsRequest` in `storage/shard`, and `TestAnOTLPPointThatSwellsInTranslationIsRefused` in `collector/receive`.

**Cost.** A list that does not fit in one query's share of `--memory` is refused as `overloaded`, and has to be asked for with `limit`.
