# One queue for all long work

> Current. All long work takes turns, by weight.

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

## Numbers

These are the rush of `bad-day.yaml`, from 45 s to 140 s, at a quarter of the fleet on six servers. [Ordered repairs](../summaries/ordered-repairs.md) has the command and the machine. Each row is one run.

| build | p99 of open dashboards, in the worst 10 s | new dashboards failed until |
| --- | --- | --- |
| `6404b27c` | some failed, and the median was 1 to 3 s | 110 s |
| one queue, with learning, and more passes for refreshes | some failed, 2.3 s otherwise, and the median was 70 ms | 110 s |
| history before exact queries, and declared views before learned ones | 208 ms | 70 s |
| later builds | 424; 408 up to 70 s; 171 ms | 70 s; **throughout**; 70 s |

The rush needs more cores than those ten, so new dashboards fail for 25 s at best. The worst run was the one with the machine's load at 220, when a step took twice as long as in the others.
At an eighth of the fleet none failed, and the p99 of all was 1.6 s in the worst 10 s.

## Wrong guesses

- **Exact queries first had twice the weight of history,** since people wait for them. But their work is done again at each refresh, and history ends it.
- **Open dashboards moved to the finer views** that somebody's zooming had just had learned, and waited 2 s for them to be filled. Declared views now go first.
- **Awaited repairs first had one turn more than the rest,** and counted against the rest's limit. While any ran, nothing else could start, and a step took 38 s.
- **Only the kernel's waits took turns away.** A server with ten threads to itself then gave nine to long work. With the whole fleet the plan took 326 s to fill, where it had taken 178, and the bad day never recovered.
  We take this to be one cause, and now also count how long a task waits to get its core back from the process's own goroutines. That was not timed by itself.
- **Viewers of an exact instant were made to share a results cache.** An instant that follows the present is evaluated at the watermark, which had moved for each. They only waited for each other, for up to 15 s, and we took it out.

Only the rows of the table were timed apart. The rests of the exact budget, in an overload and during a backfill, went with the rest: they counted the wait for a turn as work.

Two choices have changed with [held views](../summaries/held-views.md): the machine's idle cores now count as well, and a panel is held in an overload, not learned.
