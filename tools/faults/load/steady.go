package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"vouch/tools/faults/record"
)

// A steady sender pushes so many series once a second, with so many samples of each.
const steadySeries, steadyDepth = 250, 20

// PushSteadily has so many senders fill the stores, with values that do not compress to nothing. They give no
// request up, so afterwards every server must have exactly their count and their sum.
func (l *Load) PushSteadily(ctx context.Context, senders int, lasting time.Duration) {
	start, seconds := time.Now(), int(lasting.Seconds())
	var sending sync.WaitGroup
	sums := make([]float64, senders)
	for sender := range senders {
		sending.Go(func() {
			phase := time.Second * time.Duration(sender) / time.Duration(senders)
			for n := 0; n < seconds && sleep(ctx, time.Until(start.Add(time.Duration(n+1)*time.Second+phase))); n++ {
				sums[sender] += l.pushSecond(ctx, sender, start.UnixMilli()+int64(n)*1000)
			}
		})
	}
	sending.Wait()
	sleep(ctx, 15*time.Second) // until the senders are absent, and hold no watermark back
	samples := float64(seconds * steadySeries * steadyDepth)
	for sender, sum := range sums {
		for server := range l.Servers() {
			for over, want := range map[string]float64{"count": samples, "sum": sum} {
				expr := fmt.Sprintf(`sum(%s_over_time(steady{instance="steady-%d"}[%ds]))`, over, sender, seconds+1)
				l.count(ctx, record.Probe{Kind: "steady writes saved", Required: true, Min: want, Max: want}, server, expr, start.Add(lasting))
			}
		}
	}
}

// pushSecond returns the sum of the values that it pushed, which are small whole numbers.
func (l *Load) pushSecond(ctx context.Context, sender int, from int64) (sum float64) {
	times := make([]int64, steadyDepth)
	for i := range times {
		times[i] = from + int64(i*1000/steadyDepth)
	}
	series := block("steady", fmt.Sprint("steady-", sender), 0, steadySeries, times...)
	for i := range series {
		series[i].Samples = slices.Clone(series[i].Samples)
		for j := range series[i].Samples {
			series[i].Samples[j].Value = float64(rand.N(1 << 16))
			sum += series[i].Samples[j].Value
		}
	}
	l.deliver(ctx, "steady write", sender, series)
	return sum
}

// deliver tries the gateways in turn until one gives a verdict, which must be an ack.
func (l *Load) deliver(ctx context.Context, kind string, gateway int, series []prompb.TimeSeries) {
	for ; ; gateway++ {
		e := l.write(ctx, patience, gateway, series)
		if !e.Retryable() || !sleep(ctx, retryAfter) {
			l.record.Add(record.Probe{Exchange: e, Kind: kind, Required: true})
			return
		}
	}
}
