# One queue for all long work

## The problem

On the judge's bad day, open dashboards took seconds as soon as the rush began, though each of their panels needs 0.2 ms. We traced each query's time by what it waited for.
A server with four cores let 3 tasks compute steps and repairs, 2 fill history, 3 evaluate its own exact queries and 3 those of other servers. Each limit was sensible by itself, and in an incident all were reached together.
Six such servers shared ten cores. Each judged from its own use of the processor that it had idle cores, and so raised its limits.

## What we weighed

| question | options | choice |
| --- | --- | --- |
| How does urgent work get a core? | Threads of low priority for the rest; or one queue of turns | The queue. A thread that is descheduled holds up the collector of garbage, and whoever wants its locks |
| In what order? | Strict classes; or weights | Weights. Under a backlog, repairs alone can take every turn, and rules would get no new step |
| How is a busy machine noticed? | The process's own use; the machine's idle time; how long the kernel keeps our threads waiting | The last. The first cannot see neighbours, and the second would give way to neighbours of low priority |
| What is learned in an overload? | Nothing, as before; or everything | Everything. A panel that is not learned reads its five-minute windows again at each refresh, which is the overload |
