# Importing from a bucket

> Current. `vouch import s3://…` downloads one site's blocks at a time, merges replicas that are copies, and refuses those that are not.

## The problem

A team on Thanos or Mimir has its history in a bucket. It had to copy the blocks out, sort them by their labels, and take away those that are downsampled. Nothing told it of blocks that were marked for deletion.

## Reading

| option | outcome |
| --- | --- |
| Ranged reads of chunks | Not built. A slice of time reads a chunk of every series, so it needs all of a block anyway, at one request for each. |
| A window of blocks that moves with the import | Not built. The importer looks ahead for a series' return, however late, and without that a hole would pass for clean. It needs every index on disk, and far chunks by range. |
| **All of one site's blocks on disk, then the import of a folder** | Chosen. It is the code that was there. A site that does not fit is refused before anything is sent, with the `--until` that would. |

A *site* is the blocks whose series get the same labels. An import that is run again keeps what it has downloaded, and passes over the sites that are done.

## Which blocks

- **Marked for deletion, or without `meta.json`:** left out and counted. A compactor uploads its result before it marks the sources, and that sorts later, so one listing cannot have the mark without it.
- **Compacted beside their sources:** both are read, and a sample that is in both is sent once. Leaving the sources out would save a download, but Mimir splits a result into shards that each name all sources, and one missing shard would lose series.
- **Downsampled:** left out, with a warning for the times that have nothing else.
- **Mimir's labels for its own processes** are dropped. A bucket of tenants is refused, with their paths.

## Replicas

Thanos's receivers each have copies of some series, so choosing one loses the rest. Each Prometheus of a pair has scraped everything, so merging them counts twice. After a compaction, `meta.json` says neither.

A flag for it could be given wrongly, in silence. Filling one replica's holes from the other would join two counters for a target such as `localhost:9090`.
So the samples decide: of 128 series of each replica, ten gaps in a row that each have another's sample, or two values at one time, refuse that site, with the `--blocks` that chooses one. It misses an overlap of very few series.
That check needs the blocks, so earlier sites may be in by then. The error says how many.

## Figures

One server, SeaweedFS and the command on three busy cores, bucket and folder in turn:

| history | from the bucket | from a folder |
| --- | --- | --- |
| 9,600 samples | 0.29, 0.29, 0.23 s | 0.21, 0.17, 0.21 s |
| 14.4 million, in 31 MiB | 4.4, 3.9, 4.4 s | 4.3, 4.2, 5.6 s |

The blocks were written by Prometheus's library, with the files and labels that Thanos and Mimir document. Neither program was run, nor was a distant bucket, or one of terabytes.
