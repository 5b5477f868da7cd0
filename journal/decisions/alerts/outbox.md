# The outbox: every episode reaches Alertmanager

> Current. Every episode of an alert reaches Alertmanager.

## The problem

Six open bugs had one cause: nothing recorded what Alertmanager had accepted. A server that took over could not tell an episode that had been sent from one that had not, so it either paged twice or not at all.
Reading the code for this showed a seventh. An alert that fired and ended while Alertmanager itself was away was sent only as resolved, since lateness was judged by when the log had it.

The notifier was Prometheus's, which is a queue that drops what fails. Around it we had a purge that guessed from gaps of 250 ms whether the queue was empty, and reflection to reach its socket.

## Options

| option | outcome |
| --- | --- |
| Resend whatever was raised since the last notifier's heartbeat | Built earlier, and dropped: an orderly restart fired short alerts again. |
| Keep Prometheus's notifier, and read receipts out of its posts | Not built. Its posts are relabelled, so they cannot be matched with episodes, and it drops silently when its queue is full. |
| A receipt for each alert | Not built. 40,000 dead hosts would double the log's records. |
| **A position as the receipt, and no queue** | Kept. |

An episode notes the position at which it was raised. A receipt is a position and a time, and rides on a heartbeat, so it costs no record. Each link posts the difference between the ledger and what it has
told its Alertmanager. That needs no purge, and corrects a late post by itself. We still use Prometheus's HTTP client, relabelling and signing, and Alertmanager's own types.

A receipt for each Alertmanager was the first plan. A replica that came back after an hour would then have paged for all that its peers had handled. So Alertmanagers that are sent the same alerts are one destination.

An old episode cannot be sent as firing, which would be false. So it is listed. Alertmanager does not notify of changed annotations, which is why each list has a label of its own.
Its severity was `ticket` at first, since everything in it is over. That hid pages from their teams, so [it now has its episodes' labels](../../bugs/fixed/alerts/a-late-episode-was-cut-short.md).

## What went wrong on the way

The seeded test of three servers, with deaths, partitions, stalls and posts that hang, passed its twelve seeds and failed within 150 more. A post that was held up for longer than its episode lasted
arrived as resolved, and was counted as delivered. Such a post now earns no receipt, and the next allows for the delay.

## Several episodes of one alert

Alertmanager holds one alert for a set of labels. At first, an episode whose labels a later one had taken was listed. That turned a page for one team into a ticket for another, a minute after the event.
And if the rule caught up step by step, the next episode replaced the first after a fraction of a second, and it was not even listed.

| option | outcome |
| --- | --- |
| Play the episodes one after another | Not built. Each needs two `group_interval`s, which we do not know, and the one that fires now would wait behind them. |
| Post the first one's end just before the second, so that Alertmanager shows the second's start | Kept only where the first was sent late, and goes on firing under its own label. Done always, it resolved a page that was rightly open, as a test of posts that hang showed. Never done, a real Alertmanager gave the last episode of a catch-up the start of the one before. |
| A label of its own for every episode that is over when it is first sent | Not built. A server that dies before its receipt would have the same episode page under two names. |
| **A label of its own only where two episodes would run into one another** | Kept. |

The label is `vouch_episode`. It follows from the ledger and the receipts, so every server gives the same. It is added after relabelling: a `labelkeep` would else let the old episode's end resolve the new one.
An episode that fires now never has it. So if the first was already on show, it moves to the label and is notified once more, which is also the only way to make Alertmanager speak up for the second.

## What is left

- A post that arrives late is the last word for one round trip. Nothing can recall it.
- Delivery is at least once. A server that dies between a post and its next heartbeat, under a second, has a short episode shown again.
- The ledger keeps 20,000 ended alerts. Unsent ones beyond that are counted, and not named.
- The cost of a link with tens of thousands of firing alerts has not been measured on a cluster.
