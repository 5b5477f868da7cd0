# Announcing trouble

> Current. Each server judges its own memory, disk and cores and its teams' use, and the status, the page, the metrics and built-in alerts show that one judgement.

## The problem

An operator who tried the move filled three servers' disks. Nothing warned at 99%. Then every query was refused, and the status, the shards and the refusals all said "catching up", for which the runbook said to wait.
With full memory, the page said "All 3 servers are ready" in green while new series were refused. A team heard of its limit only from `VouchSamplesRefused`, after the loss, and with no label to route by.
The chart does not scrape Vouch's own pods, so under it the one example rule on memory never had a series.

## Options

| option | why not, or why |
| --- | --- |
| Example rules on `/metrics` | They need a scrape job and a token, and rules are decided through the log, which a full disk stops. They could warn before, and never tell during. |
| Each server's use in its heartbeats | Any server would know all without asking, but the note's encoding would change. The status and the page already ask every server. |
| **Built-in alerts that each server sends past the log, from the same values that it shows** | Chosen. It is how `VouchClockWrong` works. The cost: `/api/v1/alerts` and the Alerts tab have only the asked server's, and they end by Alertmanager's `resolve_timeout`. |

## The thresholds

They are reasoned, and not measured on a fleet.

- **Disk.** A plain 85% would ticket every small server on a well-used laptop. So it is near when under 15% is free *and* that is less than the server stores, or than 1 GiB.
  It is full when the log's write fails for room, a quota or inodes, or when less is left than a merge wants (64 MiB, or 1% of a small disk). Free space alone misses a quota, and the error alone misses a server whose log has not opened.
  Any other failing write passed for "catching up" in the same way, and is now `disk failing`.
- **A third server beside two full disks** was also "catching up". A peer that cannot write now counts as missing from its logs' majorities, but nobody is told to bring it back or to mend the network.
- **Memory** is what counts against the hard limit, and not the process's size, since that limit is what refuses. Near is the soft limit. The old rule waited 15 minutes, which a leak outruns, so the alert waits one.
- **Cores** are a mean of a minute, near at 80%, from which [a backlog sustains itself](../../bugs/open/a-backlog-sustains-itself.md). The alert waits 15 minutes, to let a backfill pass.
- **A team's rates.** The first version was a mean that faded over a minute. By arithmetic, a sender that pushes once a minute then swings up to 1.58 times its rate, so a team at 51% of its limit would have had warnings. Over five minutes the swing is 10%.
  That mean is slow, so a rate that has refused something in the last minute is shown at its limit. A sudden flood is therefore announced as it is refused, and not before.
- **Only a gateway knows a team's pushes.** It already fetches the teams once a second while they push, and now names the rates of its 60 fullest in that request.
- **`--max-queries`** is shown and never warns, since every dashboard that loads takes all the places.

## A team's refused samples

A verdict counts them by batch, which may hold several teams' series. A gateway could count by the token, but would miss collectors, and pushes with the cluster's token.
So the roster counts them, where it already finds a refused series' team. Taken samples pay nothing for it. The counts are by shard, since every replica has the same: the status takes the highest of each shard, and adds those.
They start again with the server, and with a change of the team's selector. A push over `--max-samples` is not counted, since its sender is told to keep it.

## What was tried

`TestDisksThatFillAreAnnouncedWithNoRules` and `TestTheClusterTabShowsLimitsBeforeAndAfterTheyRefuse` give three real servers a tmpfs each.
In one flood of 10 MB of new labels a second into a server of 512 MiB, the page warned at push 177, said that memory was full at 207, and the first push was refused at 225. The alert's minute is too slow for a flood like that.
