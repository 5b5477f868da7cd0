# A late sender made the canary page

**How it showed.** A sender that is usually 59 s late came 7 s later still. Every summary was right, but `VouchSummaryWrong` paged and `vouch verify` failed.

**Found by.** The outside review of 0.2.

**Cause.** Whether to wait for such a sender was judged by the end of the request. The check asks for an earlier end at the same cut, did wait, and so got a lower watermark.

**Fix.** It is judged by the cut's time.

**Test.** `TestAnAnswersWatermarkIsCompleteAtItsCutThoughALateSenderIsLaterStill`.
