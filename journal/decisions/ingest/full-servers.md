# A full server refuses whoever has grown, and not everybody

> Current. Whose new series a full server refuses, and how a deletion frees room.

One job put a user's id into a label, on 46 pods of 20,000 series each. A server of 512 MiB was then full, and refused another job's new pod with one series.
It still did 80 s after the series had been deleted and their pods retired, since a deleted series stayed in the roster until it had ended and aged.

## Who is refused

| option | why not |
| --- | --- |
| the largest job | that is the fleet's own `node`, whose next host would be kept out |
| growth by the clock, as over the last hour | in a young cluster everybody has grown, and the largest most |
| the narrowest selector that covers most new series | needs no list of labels, but a second leak becomes "most" only after it has used up the reserve |
| each shard by itself | a leak on one producer is in one shard, so the others would blame a bystander |
| a second threshold on the heap, above which all are refused | the heap's measure lags by a twelfth, so one flood passes both thresholds at once |
| **growth within the last tenth of memory, and a counted reserve of four shares** | chosen |

These were reasoned, and only the last was built. A reserve in which each owner may take half of what is left looked neater than fixed shares. But a second
leak runs for a second before the shards hear of it, and would then leave nothing. So what an owner takes beyond its share is not held against the others.

An owner is the values of five usual labels. Two teams that differ in none of them are refused together, and a leak in one of those labels makes many small owners, which use up the reserve. Teams with limits cover both.

The count misses what is no series, such as further senders. So everybody is also refused once the heap is one and a half reserves above where it had settled.

## Where it is counted

A count in the roster would react at once, but would be one shard's, would cost each new series a map, and would have to be checkpointed.
So a goroutine compares the published catalogs' addresses four times a second, and weighs only new series. Its verdicts go through the log in ticks, as pressure does.
Team limits and drops go the same way.

## Deletion

Four things held a deleted series: its column, its lanes, the old catalogs that cuts need for 15 minutes, and the raw store's catalog until the next checkpoint.
Where room is short, a deletion now ends and forgets the series, starts a checkpoint, and under memory pressure gives up the older cuts ten seconds later.
We do not do so always, since a deleted series that its sender goes on sending should stay expected. A server that only mirrors the shard keeps the labels for the 15 minutes.

An owner that shrinks gets back only one share until the heap shows the room. Crediting all of it would let a leak fill the server twice, as ordinary forgetting frees memory 15 minutes late.

On a full server of 512 MiB, deleting 700,000 series took what it keeps from 266 MiB to 160 by the reply, after 6 s, and to 76 within 46 s. That was one run.
