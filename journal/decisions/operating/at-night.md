# What somebody sees who is paged for a dark zone

> Current. What refusals, the status and a page's links tell somebody who is paged.

With four hosts of twelve dark, six of ten ad hoc queries got a 503 that said "see who in the certificate", which Grafana does not show. The way out, `min_coverage=0`, was a setting
of the whole data source. The Fleet tab said in green that all producers were on time, since a target whose scrapes fail still sends `up`. The page's link opened JSON, and the gateway had no page.

**The 503 stays.** The dark zone may hold the maximum or all the errors, and autoscalers would act on a 200. The refusal now carries the number and the way out.

## Finding the label

| option | cost | verdict |
| --- | --- | --- |
| the labels that all the missing share | a pass over the missing | one dead host elsewhere leaves none |
| compare all the missing with all the complete | 40,000 producers for each answer | too slow just when it is needed |
| one list of dark groups for each server, made in the background | nothing for an answer | wrong for old times and for one job's part of a zone, and it would tell a team of others' hosts |
| **a label of most of the missing, and of none of 256 complete producers** | once for each set of selectors, while the same are missing | chosen |

These were reasoned, and not measured. A server looks at 20,000 producers a second at most. Beyond that an answer lists hosts as before, so in a large incident the label comes and goes.
The refusal says "All 4 producers with" only if it has seen every complete producer. Of several labels that fit, the broadest is taken to be the one with the fewest other values, as `zone` beside `rack`.

The value is quoted only for instant queries, which have computed it before they withhold it. Asking again with `min_coverage=0` would double the work of every refusal.

## Links

A redirect for browsers would have kept `generatorURL` as it was, but `vouch_answer` already gives the JSON, and Prometheus links to its page too.
A gateway serves the page and the runbook from its own binary, and does not pass them on: the runbook is most wanted when no server answers.
