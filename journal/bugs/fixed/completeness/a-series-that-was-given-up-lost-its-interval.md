# Losses were clean just after a pushed series had been given up

**How it showed.** A series of every 5 s was silent for long enough to end. When it was back, only every sixth sample arrived. The first such gap was named, and the rest were clean. In 6,000 random histories this happened eight times.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A series that had been given up was no longer held to its interval, in case it had become a slow one. So its next two gaps were its interval, whatever they lacked.

**Fix.** It is held to that interval unless it is given up twice running, as a series that has become slow is, or its samples had come from an import or another stream.
What is left is [the twin of a healthy sender](../../../limits/losses-that-look-healthy.md). Late samples of such a series are judged by the wrong interval too, which named one healthy history of 36,000.

**Test.** `TestLossesAreNamedJustAfterASeriesWasGivenUp`.

**Cost.** It takes format 5. A series that comes back at half its pace or less is named for ten samples, like any that slows down.
