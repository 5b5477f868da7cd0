# Questions for many machines

> What each of the last large runs of 0.6 was to find out, written down before it started.

| the question | why one machine cannot answer it | the smallest cluster that can |
| --- | --- | --- |
| Does the whole platform load its 100,000 rules, serve in calm, and ride out a lost zone? If not, what do its servers do or wait for? | Half of it runs on one machine, and [its failure](both-targets.md) did not show there. The whole needs about 140 GB. | The target's 15 machines of 8 cores, each with a server and a gateway, and the judge on 8 |
| With a real collector on each of 40,000 hosts, is the plan live in two minutes, and do calm, a rollout and an incident hold? | The collectors alone need more than one machine's cores and sockets. | 9 servers of 7 cores, 12 machines for the hosts, since 9 were too few before, and 2 for viewers |
| The same, on servers that have a place for each collector's connections | These machines allow 20,000 open files, which nine servers ran out of. | 15 servers of 4 cores, and the same 14 others |
| Does the whole fleet's backlog now drain under the rush, and if not, what do acks and readers wait for? | Half the fleet on one machine recovers in 19 s, and [the whole did not](where-the-bad-days-time-goes.md). | The target's 64 server cores, two gateways of 4, and the judge on 8 |
| The same, when no gateway is out of cores | A gateway of 4 cores had none left in the backlog, and held up half of the pushes. | The same, with gateways of 8 cores |
| Does the backlog go in sooner if all other work gives way to late records? | It gained on one small machine, where nothing else of the day shows. | The same machines |
| Do the platform's senders catch up, now that a late push waits for no lagging server? Do 40,000 collectors start, now that each calls one server? | As above | As above |
| What does the whole day of six minutes cost on the last build, three times? | As above | As above |
