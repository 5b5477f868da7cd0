package stream

import (
	"slices"

	"vouch/internal/wire/batch"
)

// Batches that have had to wait are joined. Each series is then named and looked up once, and a shard
// that has summarized those steps without the producer revises them once, and not for every five seconds.

// maxJoinedBytes is in memory. It is some minutes of a host, which a shard applies in tens of milliseconds.
const maxJoinedBytes = 1 << 20

// joinUnsent joins the batches in the queue that have no sequence number yet. All must be spooled.
func (o *outbox) joinUnsent() {
	for i := o.sent + 1; i < len(o.queue); {
		first, second := &o.queue[i-1], &o.queue[i]
		if first.bytes+second.bytes > maxJoinedBytes || revises(&second.batch, &first.batch) {
			i++
			continue
		}
		first.batch = joinSequenced(first.batch, second.batch)
		first.bytes = memoryBytes(&first.batch)
		o.queue = slices.Delete(o.queue, i, i+1)
	}
}

// revises reports whether a batch has samples that an earlier one's partials should have seen.
// Together, they would pass for partials of all the samples.
func revises(later, earlier *batch.Batch) bool {
	return len(later.Samples.Times) > 0 && slices.Min(later.Samples.Times) <= earlier.Seal
}

// joinSequenced keeps the first's Since. That is true of the second's partials too, as far as they
// read, since none is made from a window that does not reach far enough back.
func joinSequenced(first, second batch.Batch) batch.Batch {
	first.Samples = batch.Join(&first.Samples, &second.Samples)
	first.Metadata = within(maxMetadataBytes, slices.Concat(first.Metadata, second.Metadata), metadataBytes)
	first.Exemplars = within(batch.MaxExemplarBytes, slices.Concat(first.Exemplars, second.Exemplars), batch.Exemplar.Bytes)
	first.Partials = slices.Concat(first.Partials, second.Partials)
	first.Failing = union(first.Failing, second.Failing)
	first.Seal, first.Held, first.Plan = second.Seal, second.Held, second.Plan
	return first
}

func union(a, b []int64) []int64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// joinSpooled joins encoded Resend batches. One that cannot be read is left for the shard to refuse.
func joinSpooled(producer string, stream batch.Stream, encoded [][]byte) (joined [][]byte) {
	var (
		parts   []*batch.Samples
		bytes   int
		failing []int64
		partial bool
		noted   bool
	)
	flush := func() {
		if len(parts) > 0 {
			b := batch.Batch{Producer: producer, Kind: batch.Resend, Stream: stream, Samples: batch.Join(parts...), Failing: failing}
			if partial {
				b.Partial = true
			}
			joined, parts, bytes, failing, partial, noted = append(joined, b.AppendTo(nil)), nil, 0, nil, false, false
		}
	}
	var seriesList batch.Digest
	for _, e := range encoded {
		var b batch.Batch
		err := b.Decode(e)
		size := sampleBytes(&b.Samples)
		if err != nil || size > maxJoinedBytes {
			flush()
			joined = append(joined, e)
			continue
		}
		// What was spooled before the first contact has lost its notes. The shard would take later ones to speak for those scrapes too.
		hasNotes := len(b.Samples.Notes) > 0
		if bytes+size > maxJoinedBytes || hasNotes && !noted {
			flush()
		}
		if len(parts) > 0 && b.Samples.Digest == seriesList {
			size -= len(b.Samples.SeriesList)
		}
		parts, bytes, seriesList = append(parts, &b.Samples), bytes+size, b.Samples.Digest
		failing, partial, noted = union(failing, b.Failing), partial || b.Partial, noted || hasNotes
	}
	flush()
	return joined
}
