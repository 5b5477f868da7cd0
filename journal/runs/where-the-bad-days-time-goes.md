# Where the bad day's time goes

> The whole fleet's bad day on separate machines, before and after the work on serving: each phase beside its limit.

## The question

Half the fleet on 32 cores [fails in two waves](bad-day-at-half-before-serving.md), with the servers sharing their cores.
That leaves open what only separate machines can show: at full size, in each phase, are the servers busy, or waiting, and for what? And are the last ones last by their machine, their work or a fault?
The smallest cluster that answers it is the target's own: 64 server cores, with two gateways and the judge beside them.
