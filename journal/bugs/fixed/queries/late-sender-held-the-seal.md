# A late sender's ending series made every query stale

**How it showed.** With one OTLP exporter always 2 minutes late, 40 of 100 queries over it and ten punctual hosts were refused.

**Found by.** The outside review of 0.2.

**Cause.** A series that was left out, or whose target had just recovered, held its producer's seal at its own time, though a sender that late is not waited for.

**Fix.** Both add the series' delay, as the seal does for any other.

**Test.** `TestALateSendersEndingsHoldNobodyUp`.

**Cost.** It takes format 5.
