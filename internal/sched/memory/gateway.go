package memory

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"vouch/internal/sched/pause"
)

// SpaceCollections has a gateway collect its garbage about every ten seconds, until ctx ends. Its heap is small and
// its garbage is not, so Go would do that every second, and the queries passing through would wait each time. An idle one takes no more memory.
// The spacing is a multiple of the live heap, which one large push can raise tenfold at once. So a soft limit bounds the garbage too.
func SpaceCollections(ctx context.Context) {
	const every, mostSpare = 10 * time.Second, 256 << 20
	const leastLimit = 400 << 20 // within the 512 MiB that the chart asks for
	// A push is cheap to collect beside, and a connection is dear: its goroutines' stacks and buffers are all scanned.
	// With thousands open, as in an incident, collections in that little room took a quarter of a gateway.
	const sparePerStack = 4
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	var limit int64
	for before, percent := samples[0].Value.Uint64(), uint64(100); os.Getenv("GOGC") == "" && pause.For(ctx, time.Second); {
		metrics.Read(samples)
		allocated := samples[0].Value.Uint64()
		live := max(1, samples[1].Value.Uint64())
		stacks := samples[2].Value.Uint64()
		forConnections := sparePerStack * stacks
		spare := min((allocated-before)*uint64(every/time.Second), mostSpare+forConnections, 6*live)
		before = allocated
		if os.Getenv("GOMEMLIMIT") == "" { // It rises with what is rightly held, or all the time would go to collecting.
			if wanted := max(leastLimit, int64(live*3/2+stacks+forConnections)); wanted != limit {
				debug.SetMemoryLimit(wanted)
				limit = wanted
			}
		}
		if wanted := max(100, 100*spare/live); wanted > percent*5/4 || wanted < percent*2/3 { // Setting it stops the world.
			debug.SetGCPercent(int(wanted))
			percent = wanted
		}
	}
}
