# An OTLP counter whose start is younger than its total fakes a spike (a limit)

**How it showed.** By reading. The counter's whole total shows as an increase since the stated start.

**Found by.** A developer.

**Cause.** A start that is between a second and five minutes old is the sender's word that the counter was 0 then, and [is promised](../../docs/guarantees.md) to count as a sent zero. Here that word is false.

**What evidence refutes.** The zero is left out, or deleted, if a point has the start's own time, which is how OTLP says that the start is unknown. So it is if the series has a higher total between the start and the point.

**Why the rest stays.** Each further rule has a twin: a truthful sender with the same bytes, whose `increase` would be clean and too small.

| the zero goes if | the twin |
| --- | --- |
| the total is large for its age | A new program copies a gigabyte in ten seconds. |
| the total is large for the rate that follows | That program is then idle. |
| the series' last total before the start is no higher | A restarted program loads its 1,000 items again, and five new ones. That would count as 5. |
| another start's point lies after this start, with a total that is no higher | The same, in a rolling restart. |
| the start moves with each export | A sender resets its counter after each export, as OTLP allows. |

Naming such a time instead would name healthy programs at each start.

**Test.** `TestAStatedStartIsBelievedHoweverLargeItsTotal` has the first twin. It replaces a test that was expected to fail, and demanded no zero for the same bytes. `TestAStartZeroDisplacesNoPointAndAddsNoEventInAnyOrder` has the refutations.
