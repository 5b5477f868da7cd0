# A target without an `up` was divided, and its scrapes were torn

**How it showed.** After one replica of a real pair had been paused, two series of a Pushgateway's group came from different scrapes, in a clean answer. That was so for 51 of 600 generated pairs.

**Found by.** A tester.

**Cause.** Series without an `up` change hands metric by metric once they are seen not to be sent together. A late piece of their second scrape looked like that, since its series had shown no interval yet. So did a piece of a scrape at a thaw.

**Fix.** A series is not apart while it is awaited for the very next scrape, or if its last sample was beside the witness's. None of the 600 is torn.

**Wrong guess.** The thaw alone was not the cause, and mending that changed nothing.

**Test.** `TestAPauseTearsNoScrapeOfATargetWithoutAnUp`.
