# Native histograms are inside a query's budget

> Current. Where histograms take memory in a query, and how each place is charged without slowing floats.

## The problem

In an outside stress test, one day's p99 over 64 histograms of 160 buckets took a server with `--memory 512MiB` from 91 to 770 MiB. Its budget was 41 MiB.
The estimate charged 16 bytes a point, and a histogram takes 1,400.

## Options

| | for | against |
| --- | --- | --- |
| Give the stock engine a lower `MaxSamples` | It counts histograms by their size. | It checks only after a whole series, reserves no room, and would need a second run to grow. |
| Take every point for the largest histogram | Simple. | One histogram refuses `{__name__=~".+"}`, and pods that come and go count at every step. |
| **Weigh histograms as the engine reads them, and raise the estimate** | It charges before results exist, by each series' own size and time. | An iterator around the others. |

Floats do not get that iterator: the raw store decodes a series whole, and says whether it has any histogram.

## My wrong guess

I took the engine for the whole cause. With it charged, the panel was refused, and the server still went to 217 MiB.
The raw store read all 64 series of a bundle from a file before it shed what was beyond its 8 MiB of read-ahead, and allowed one series 512 MiB. It now sheds and charges after each chunk of histograms.
A scan's aggregates, a series that is sent to another server, and what is decoded from such a reply are charged too.

In `TestHistogramsAreInsideAQuerysBudget`, with a budget of 3 MiB, five of the queries had held 117 to 396 MiB.

The outside test's server now goes from 91 to 147 MiB. On four servers of 512 MiB, of which one had no replica, ranges, subqueries, raw ranges and remote read of 12 hours reached at most 457 MiB, with what a restart had left.

Floats in the stock engine, over 2,000 series in three alternating runs: `count(timestamp(x))` took 46 to 50 ms before and 47 to 51 ms after, and a rate under `@` 12.9 to 16.4 ms and 14.2 to 16.8 ms. The machine was busy.
A closure for the raw store's check cost an allocation for each bundle, so it is an interface.

## What is left

The panel is refused, where it could be answered: a sum of floats is streamed, and a sum of histograms holds its whole operand, twice. Declaring the panel avoids that.
A series that a reading patches, or that was sent under a recorded name, is copied once without a charge.
