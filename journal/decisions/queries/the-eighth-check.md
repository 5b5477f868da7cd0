# The eighth check

> Current. Every step of a summary answer has its values, or is listed as withheld.

A prototype that skipped the steps which it expected to withhold left points out while nobody was named. All seven checks passed, and only the judge noticed, in four answers.
Those checks say that the summaries could give an answer. None looked at what was given, and `range` counts the steps of a grid that the same code has chosen.

| option | outcome |
| --- | --- |
| Want a point at every step | No. A filter, or a series that has ended, rightly has none. |
| Count each shard's blocks at each step | Not built. A shard has no block where no producer feeds a view, so this would repeat the shard's own reasoning. |
| **Work out the due steps from the request and the watermark, and have each later stage note what it did** | Kept, as `steps`. |

The merge notes how many steps it has made, the answer which steps it was given, the withholding where it took results out, and the certificate what it lists. An answer that fails goes to raw samples, like any other.

It does not see one series that is dropped at a step which has others, nor a list that has the right times and the wrong groups. The canary compares those. Answers from raw samples or from recording rules' steps do not have this check.

Two seeded bugs of the simulation show it: `a-step-left-out` and `withheld-unlisted`. Each is caught by the certificate, before the oracle sees a wrong answer.
