# Proving a move: `vouch compare`

> Current. Both sides get the same query at the same steps. Episodes are replayed, and a point that differs by the luck of timing is asked again.

The guide said "you should see the same numbers". An operator with a pair did not: a rate was 14% off one replica and equal to the other, and a sum equalled neither. Showing that the two agreed took two scripts.

## What is compared

| what | how | why not otherwise |
| --- | --- | --- |
| a panel | its queries as `vouch plan apply` reads them, at Grafana's steps, with the default demands | `source=exact` would not test what people see. A summary may be off by its declared error |
| a recording rule | its expression, at 240 or more of its steps | The two sides record at different moments, so the names never agree on a counter |
| an alerting rule | its expression at every step, with `for` and `keep_firing_for` replayed on each side | `ALERTS` needs the rules loaded and a day's wait, and its two sides differ by up to an interval, so any match would be fuzzy |

The replay does not have [the readings](../../../docs/alerts-missing-data.md) by which a loaded rule decides while hosts are missing. Such an episode is `withheld`, and not judged.
Points are compared by the code of `vouch verify`.

## The luck of timing

| healthy systems differ because | the second question |
| --- | --- |
| each evaluates a recording rule at its own moments | Vouch reads what Prometheus recorded, if both have loaded the same rules for that name |
| Prometheus 2 includes a sample at a window's very start | Prometheus's windows are 1 ms shorter, and the tolerance is 2 ms of the window wider. Subqueries stay, since they differ at every step |
| Vouch shows the other replica's scrape | with `--sender`, Vouch reads that sender's samples |

None of these options was timed. They were weighed by what they would hide:

- Asking only the second question would never test the answer that people get, and a selector on `__sender__` withholds nothing and misses imported history. So it is asked only if points differ, and settles them one by one, with a note that has an example.
- Moving the steps by a few milliseconds avoids a window's start only in a small fleet. With 40,000 hosts at 15 s, every millisecond has scrapes.
- Taking `--sender` from the external labels would pass a pair that counts twice, since one sender's samples add up rightly. So it must be given. Even then only the note shows such a doubling.
- The first draft passed a panel on a recorded name whatever Vouch computed that name from. The loaded rules behind a name are now compared too.

## What stays a difference

Ties in `topk`, a difference of sums that cancels to rounding noise, Prometheus 2's subqueries, and recorded history under a name that only Vouch has loaded.
With `--sender`, a join that has `__sender__` on one side only matches nothing, as with an external label.

## What it takes

One run, with Prometheus 2.42, one server and the command on the same three cores: 20 panels with 2.75 million points, and 10 alerting rules with 6,729 episodes, over 5 hours of 300 hosts, took 10.4 s. All were the same.
The command itself took 13 s of processor time, and holds both answers to a query whole. A fleet of 40,000 hosts was not tried.
