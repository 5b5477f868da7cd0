# An OTLP export that was overtaken made its sender pass for one that splits them

**How it showed.** An export arrived after the next, which was the first without one of its series. From then on every series of that resource that ended was named as absent for five minutes.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A series that one request leaves out and another then brings on time proves that exports are split. The late export brought it on time by its timestamp.

**Fix.** A sample that is over half an export later than its series' last one proves nothing. A sender that does split shows it at its next export. The series that ended just then may still be named for a turn or two.

**Test.** `TestAnExportThatIsOvertakenDoesNotShowThatItsSenderSplitsThem`.

**Cost.** It takes format 5.
