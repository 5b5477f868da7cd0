# Two untraced seeds of alerts, replayed

> The recorder's seeds 170006 and 180021, and `tools/alerts -long`, after the fixes to due steps, the shadow and missed episodes. Neither breach came again, so neither is traced.

Their author ran them on `520d6fc5`, on four cores that also ran other tests. A seed fixes the faults and the data, but not the timing, and the recorder has changed since.

| run | result |
| --- | --- |
| seed 180021, which had [resolved an episode twice](promise-check-16.md) | Every promise held. |
| seed 170006 with `--retention 160`, in which [alerts had fired a step too long](promise-check-15.md) | The promises on alerts held. Others broke: a pair's scrapes were hidden, and the retention ended cuts early. Those were not looked into. |
| `tools/alerts -long`, less the pods that come and go | Passed, once. No incident raised `VouchAlertsMissed`. |
| `TestTheWebhookHearsEveryBeatOnceWhileServersFail`, six at once on two cores, on `a2a25594` | All passed, but no page was over 7 s late. So [the doubles of starved runs](../bugs/fixed/alerts/a-woken-server-paged-twice.md) were not reached, and are still untraced. |
