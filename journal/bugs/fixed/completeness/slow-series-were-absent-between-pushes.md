# A series with a long interval was absent between its pushes

**How it showed.** A job that pushed every 3 hours, or about every 10 minutes, was named from 5 minutes after each push, and paged as dead.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A gap of over 5 minutes was taken for a pause unless it had come twice to within 2%, and always if it was over 2 hours.

**Fix.** An interval of up to a day is believed if it is stated, has come twice to within 2%, or three times to within a quarter. A series that was regular at a shorter one must still show it ten times.

**Test.** `TestASlowSeriesIsNotAbsentBetweenItsPushes`.

**Cost.** It takes format 5.
