# Deciding alerts by two readings

> Current. Deciding alerts by values, with the missing hosts gone and carried on.

## The problem

Twenty hosts each report `open` as 10, and one dies. `sum(open) / sum(up) > 10.2` stayed silent, and `sum(open) / 10.2 > sum(up)` paged falsely.
[The first design](partial-pages.md) worked out from a rule's syntax which way missing hosts could push it, and evaluated it again only if that analysis saw a risk, an alert was about to change, and there was time.
Every new form of rule needed a new case, and six known issues came from the analysis or from the skipped evaluation.

`FuzzEquivalentSpellingsPageAlike` measures it. It writes random rules in seven ways each, over fleets in which half the hosts go silent or fail for a while.

| | spellings that paged unlike the first | seeds with any |
| --- | --- | --- |
| analysis of syntax | 60 of 1,200 | 14 of 20 |
| two readings | 0 of 6,000 | 0 of 100 |

`FuzzAbsencesAloneChangeNoAlert` runs such rules over steady hosts that are unlike one another, so any change of an alert is false. The analysis raised or resolved 214 times in 1,200 rules, and two readings never in 3,600.
Steady hosts are just what carrying on assumes, so this shows that the policy is consistent, and not that the assumption is good.
For that, a throwaway test ran 3,600 rules with `for: 1m` over noisy fleets whose load shifts, once whole and once with absences. Thresholds were often within the noise.

| of 2,056 pages that the whole fleets sent | false | missed |
| --- | --- | --- |
| analysis of syntax | 50 | 140 |
| two readings | 50 | 68 |
| and a noisy gauge carried on at its mean, which is not worth its guesses | 45 | 65 |

## Options

**1. Hold withheld groups, and decide the others as Prometheus does.** The simplest. In a throwaway patch it paged for one host's gap, and resolved alerts whose cause had gone dark.

**2. Two readings that both have `up` at 0, with a missing series leaving all windows after 30 s.** Another throwaway patch. It changed 19 of the ruler's 182 tests.
Two gained a false page. `count(x) < 3` and `count(up) < sum(wanted)` no longer paged, nothing paged over lost time, and a load per host near its threshold did not resolve.
Neither reading was a world that can exist: one had the load of a host that is down, and the other forgot what a host did before it died. Its readings also depended on the step, so a range of steps could not be one query.

**3. Two readings that are each a possible world.** Chosen. In *gone* the hosts are dead: stale markers and zeros, and nothing else. In *carried on* they are fine, `up` included.
Both are the same at a step whatever else is asked, so catching up takes two range queries, and recorded steps can keep them. For a rule that reads only ranges, *gone* is the saved samples, and costs nothing.
The first build changed 12 tests, of which three were known issues that stopped showing and three paged sooner. With the rule for lost time below, one page is held that was sent, and one is a step later.

## The exceptions, and what each is for

**Presence.** With `up` carried on, `up == 0 or x > 5` differs between the readings, and so does `sum(rate(x[1m])) / sum(up) > 10.5` while a dead host's rate fades. The first must page and the second must not.
Values tell them apart: with the host down, the first is true both with `x` carried on and with `x` left out, and the second only with `x` carried on. That replaced the code that guessed whether a sum is a load.
A series that is always 1 is not left out, since it only carries labels. Nor is anything left out of an alert about the missing host itself.

**Survivors.** Without this, an overloaded survivor never raises a mean. Three conditions are needed, and each has a case that fails without it:

| condition | else this pages falsely |
| --- | --- |
| not true of the same hosts when the others went | `sum(is_leader) == 0`; a mean, when the idle hosts are cut off; front ends over back ends |
| true with each survivor counted 2^20 times | `sum(x) < 70`, if the survivors had 71 and dip to 69 while the fleet has 98. Option 2 had this hole |
| some missing series fits the result's labels | one tenant's share of the whole, when another's hosts are dark. This was one of option 2's false pages |

For the second, we first thought of evaluating the missing hosts alone, which needs no rewriting. That fails when most hosts are missing, since they then pass the threshold by themselves.

**Stillness.** We first let any agreement fire, and every test passed. That was wrong: nothing new happens to a series that is carried on, so `changes(sensor[2m]) == 0` and `time() - max_over_time(last_run[1h]) > 120` are true in both readings.
A new test with eight such rules paged for all eight, where the old analysis had paged for one. Now a group that falls short must also be true without the missing hosts, or be too high already, so that a host's last kill still pages.
And a gauge whose variation is asked for repeats its past, which mends the windows after a gap too. Always giving a gauge its slope, as option 2 did, was not tried: noise that falls five times in a row would drain it to zero.

**A reading that fails.** If an exporter takes over from one whose scrapes fail, carrying the old one on gives a join two partners. That world cannot exist, so the other decides.

**Lost time.** Option 2 left it unknown, which holds "too many errors" for most of a window after a restore. Now the functions that grow with their window are multiplied by 2^20 and by 0.
A result that stays in the first and goes in the second is too high already. That is unsound for a difference of two windows, of which the hole takes different shares, so it applies only to rules with one window.

## What stays syntax, and why

We looked for a rule by values that makes `count(x) < 3` page: the outcome is the same whatever values the missing series have, and differs only when they are gone.
It does tell `count(x) < 3` from `sum(x) < 57`. But it also holds for `sum by (instance) (rate(x[1m])) / count(rate(x[1m])) > k`, which is `10 / count(x) > k` on a steady host, and must not page for a dark depot.
The two are true at just the same times, so no rule by values can part them. The narrow rule stays: a count that is compared directly sees saved samples.

The same goes for `up`. `count(up) < sum(wanted)` must page for a silent host, and `sum(wanted) / count(up) > 1.1` must not. Firing if a rule is true either with or without the zeros, as option 2 did, fails on such pairs.
All of this is in `query/reading/presence.go`.

## Through recording rules

Once recorded names were no longer expanded, the seeded test spelled each rule with them too, and at least 12 of 25 seeds failed. `job:load / job:up > k` paged for a dead host, because `up` was carried on only beside a load in the same expression.
Now the outermost query says which hosts have loads, and the steps of a rule on `up` are evaluated for that query alone. So are those of every reading that breaks a tie, which for a window of 30 days would stall the rule. Beyond an hour, such a selector gets one of the two main readings instead, which are kept.
The same test found that an evaluation which was cancelled had been kept as a failure of its recording rule.

## The same at a step, whatever else is asked

We had believed that *carried on* depended on a query's grid only where a gap ended after it. A seeded test with noisy hosts that are by turns silent and failing compared a range of steps with each step alone, and 20 of 20 seeds differed, in hundreds of places.
So a rule that caught up, or read a recording rule, could page unlike one that did not. There were five causes:

| a made-up sample depended on | now |
| --- | --- |
| whether the query read as far as the sample after the gap | it always reads that far, if the sample comes within 15 minutes of the gap |
| how far back any other series made it read | the trend is of the 10 minutes before the last value |
| an earlier gap's made-up samples and markers, if the query knew that gap | only saved values count |
| whether its host lacked a load at any time that was read, for an `up` | the two gaps must overlap |
| whether an `up`'s last failed scrape was known, and so made to succeed | it goes on as 1 if its target's series go on |

The first three left 1 of 20 seeds, for a zero of `up` at the edge of a window. With that mended, 2 of 150 were left, and with the fifth none. The fourth was found by reading.
Never looking beyond the step would have been the other way. Then a gap is filled anew for each step, and a range is no longer one query.

What is left, by reading: a step that was decided while its gap was open is [only listed as a correction](../../bugs/fixed/alerts/an-episode-in-unknown-steps-never-paged.md) when the gap is joined up. And a window of under 2 minutes over an `up` that comes back later than another job's load can differ for that time.

## A second reading that cannot matter

No alert begins unless it is true with the hosts gone. So a rule with no result in that reading and no alert is false whatever the other says, and the other is not computed. That depends on no clock, and changes no outcome.
The price is that an alert which is true only if the hosts carried on is not reported as held back. It rests on invented samples alone, so we would not have paged for it anyway.

## Cost

A reading is laid on top of summaries: the missing producers' share is computed from their raw samples twice, as saved and as patched, and exchanged. `BenchmarkReadings` has 1,000 hosts, of which a third are silent. These are single runs on a shared machine, in µs for a step:

| rule | calm | dark | and shares kept for each view and step, and the query's split kept |
| --- | --- | --- | --- |
| a total of rates over the fleet, false | 57 | 125 | 79 |
| a mean of a gauge, false | 48 | 4,900 | 500 |
| a total that fires | 65 | 10,900 | 550 |
| a total that is held, in four readings | 47 | 24,500 | 1,900 |
| a mean over five hosts, too few to share | 56 | 149 | 83 |
| a total that fires, from raw samples, evaluated whole | 4,600 | 17,500 | 14,700 |

The last column is for each rule after a view's first. What is left is about 1.5 µs for each missing series, to find the patches and their digest. Getting rid of that takes shards that compute the shares with the step.

An exact query that is scattered over the shards evaluates their complete producers once for all readings. One that is small and local, or cannot be split, reads its samples again. Keeping those in memory would charge every rule for the few that need a second reading, so that was not built.

`BenchmarkRules/dark` has 20,000 rules on three servers of four cores, and silences every third of 1,000 hosts. Old and new ran alternately, with four steps in each phase, on a machine whose load was 35 to 60 on 32 cores. These are the servers' cores:

| | calm | the first minute | the third minute | worst over calm |
| --- | --- | --- | --- | --- |
| analysis of syntax | 1.27, 1.27, 1.23 | 2.18, 2.15, 2.47 | 1.20, 1.37, 1.51 | 1.71, 1.69, 2.01 |
| two readings | 1.31, 1.32, 1.62 | 1.93, 2.13, 2.48 | 1.18, 1.43, 1.50 | 1.48, 1.62, 1.53 |

So the second reading is about free here, and no gain either. In the first minute, the p99 of deciding was over 5 s in two of the new runs, and in none of the old. That may be the load, and needs a quiet machine.
A later run, at a load of 55 to 75, took 1.61, 2.44 and 1.37 cores, and every decision came within 5 s. Its p99 was over 2 s in calm too. One server's busiest 15 s took 17 s of CPU where a calm step takes 8, so the step that has waited for the dark hosts probably meets the next.
This benchmark's rules share few views, so keeping shares does nothing for it: the ratio was 1.65 before, and 1.59 and 1.95 after.
We had expected readings to be the first minute's cost. A profile gave them about 2 s of 11 s more, and polling the rules that waited for the dark hosts 2.7 s. A step that has been due for 2 s is now looked at every 100 ms instead of every 25. The table includes that, and its gain was not measured by itself.

## Beside Prometheus

The 19 incidents passed in two runs, before and after the roster got its lanes, with no false page. "Half go dark, and traffic drops" now pages after 57 s, where it was held.
In the deploy of a bad version, the page for latency came after 51 and 49 s, where the one earlier run had 38. That is chance. `TestABadDeployPagesAsSoonAsOnOneReading` begins the deploy at each second between two steps: the page comes after 36 to 51 s, and always in the second in which a rule with one reading sends it. A later run of all 19 had it after 33 s.
A run in between started all 19 at once, and ran out of ports. Twelve failed: eight never started, and four began minutes after their scripts. One of those four had a false page for dropped traffic, which we put down to windows that had not filled.

## Rechecks

`BenchmarkRules/dark` has no late samples. In the judge's `bad-day.yaml` one region is dark while another limps, and second readings took 34% of the servers. Two thirds of that was for rechecks:
each late sample had its rules evaluated again over all the steps since, in both readings. But the second can only take a correction back. It is now taken only for the steps at which the first contradicts a decision.
After a long round, revisions also gather for up to 20 s in place of 5, and patching a series uses its buffer again.
Rechecks then took under 1% in three runs of a saturated cluster, against 12% in one without this. Another without it had 1.2%, since [a server that is behind](../queries/admission.md) slows them too.
The second readings of the decisions themselves still take 11 to 20% while a region is dark: each step reads 20 minutes of every missing series again.
