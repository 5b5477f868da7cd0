# A collector's series ended just as it came back, if another had kept its producer live

**How it showed.** In untidy fleets 9801319 and 9900297, one of a producer's two collectors was away for 8 minutes. Between its first batch and its first scrape, answers lacked its series and were clean.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A dead collector's series wait for it. Once it was heard, they had been overdue for 5 minutes while their producer carried on, and so ended.

**Fix.** The 5 minutes begin when the collector comes back.

**Test.** `TestSeedsOfAFleetThatOnceFailed`.

**Cost.** It takes format 5. Any other series of that producer that has stopped is named for up to 5 minutes longer.
