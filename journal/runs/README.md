# Runs

<!-- Do not edit this list, but run: go test ./docs -rewrite -->

- [The bad day at half the fleet, after the work on serving](bad-day-at-half-after-serving.md): `7ea33814` and `5a1a45dd` in turn: the rush no longer fails a dashboard, and the backlog still does for up to 20 s.
- [The bad day at half the fleet, before the work on serving](bad-day-at-half-before-serving.md): `7ea33814` and `45041b99` in turn: both fail the bad day, no checked answer is wrong, and the newer does worse under load.
- [Baseline](baseline.md): The first version that ran end to end.
- [Both targets on separate machines](both-targets.md): The fleet and the platform on separate machines.
- [The figures that the manual gave before 0.4](figures-before-0.4.md): The peers, long histories and separate machines, on older builds.
- [The figures that the manual gave for 0.5](figures-of-0.5.md): The calm fleet, the peers, unplanned queries and 1,000 SLOs, on 0.5's builds.
- [The first bad days with one writer](first-days-with-one-writer.md): A blackout and a bad day at a quarter of the fleet, and a whole fleet that gave no figure.
- [The large workloads on a quiet machine](large-runs.md): The whole fleet, its bad day and the platform on a quiet machine.
- [The versions, measured against one another](past-runs.md): The versions, measured against one another.
- [Five times the series, and pods that come and go](platform.md): Five times the series, giant producers, and pods that come and go.
- [Questions for many machines](questions-for-many-machines.md): What each of the last large runs of 0.6 was to find out, written down before it started.
- [Questions for many machines, for 0.7](questions-of-0.7.md): What the large runs of 0.7 were to find out.
- [Rations, timed on a quiet machine](rations-timed.md): The backlog no longer grows, but dashboards come back too late in half the runs, and the bad day's worst minute is worse.
- [Five runs of scaling out](scale-out.md): The platform, 40,000 real collectors, 12 and 48 servers, and an hour of churn: each figure beside its target.
- [Showing the fleet on real machines](scale.md): Showing the fleet on real machines.
- [The last large runs of 0.6](the-last-large-runs.md): The whole fleet's bad day recovers in 39 to 85 s and still fails dashboards, the whole platform runs, and 40,000 collectors start slowly.
- [Timing 0.6](timing-0.6.md): 0.6 on a quiet machine, in calm and on the bad day, beside 0.5, the first version and VictoriaMetrics: every run.
- [Timing 0.7](timing-0.7.md): 0.7 on a quiet machine, in calm and on queries that nothing was planned for, beside 0.6 and VictoriaMetrics: every run.
- [Upgrading from 0.5](upgrade-from-0.5.md): Whether format 8 gives the same past: real Prometheus servers, generated worlds, and old backups.
- [What a drain waits for](what-a-drain-waits-for.md): The runs behind promises, collecting together, slow drains and the round of held views, and why a whole fleet that is late still recovers slowly.
- [Where the bad day's time goes](where-the-bad-days-time-goes.md): The whole fleet's bad day on separate machines, before and after the work on serving: each phase beside its limit.
- [Where the time goes in 0.7](where-the-time-goes-in-0.7.md): The whole fleet on two bad days, before and after the work on speed: the dark and the rush now hold, and the backlog still fails most dashboards.
- [Getting the whole fleet to start](whole-fleet-start.md): Why the whole fleet could not catch up, though calm had become cheap.
- [The whole fleet through gateways](whole-fleet.md): 40,000 pushers through gateways, when we first held them.
- [The whole fleet, with 400 shapes and TLS](wide-fleet.md): The whole fleet with 400 shapes and TLS, and what collapsed.
