package shardlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"vouch/internal/log/consensus"
)

// Traffic is what one member does in a benchmark: it reads every stream that it
// holds, and appends from 5 KB to the largest size to every stream, at a rate.
type Traffic struct {
	PerSecond float64
	For       time.Duration
	Largest   int
}

// Cost is what the traffic cost one member.
type Cost struct {
	Cores      float64
	PeakMiB    float64
	Acks, Lags []time.Duration // From the start of an append to its ack, and to its reading.
}

func (r *Remote) Run(traffic Traffic, cost *Cost) error {
	ctx, cancel := context.WithTimeout(context.Background(), traffic.For)
	defer cancel()
	var mu sync.Mutex
	record := func(to *[]time.Duration, since time.Time) {
		mu.Lock()
		defer mu.Unlock()
		*to = append(*to, time.Since(since))
	}
	before := cpuTime()
	var wg sync.WaitGroup
	for name := range r.log.streams {
		if name == consensus.PlacementStream {
			continue
		}
		committed := r.log.Stream(name).Replicas[r.log.cfg.Name].Position
		held := slices.Contains(r.log.Owners(name), r.log.cfg.Name)
		wg.Go(func() {
			for from := committed + 1; held && ctx.Err() == nil; {
				entries, _ := r.log.Read(ctx, name, from)
				for _, e := range entries {
					record(&cost.Lags, time.Unix(0, int64(binary.BigEndian.Uint64(e.Data))))
					from++
				}
			}
		})
		wg.Go(func() {
			data := make([]byte, traffic.Largest)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			for next := time.Now(); traffic.PerSecond > 0; {
				next = next.Add(time.Duration(rand.Float64() * 2 * float64(time.Second) / traffic.PerSecond))
				if r.log.pause(ctx, time.Until(next)) != nil || ctx.Err() != nil {
					return
				}
				began := time.Now()
				binary.BigEndian.PutUint64(data, uint64(began.UnixNano()))
				if _, err := r.log.Append(ctx, name, data[:5000+rand.N(len(data)-5000)]); err == nil {
					record(&cost.Acks, began)
				}
			}
		})
	}
	wg.Wait()
	cost.Cores = (cpuTime() - before).Seconds() / traffic.For.Seconds()
	status, _ := os.ReadFile("/proc/self/status")
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(peak, &cost.PeakMiB) // It stays 0 except on Linux.
	cost.PeakMiB /= 1024
	return nil
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail for oneself.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkTraffic measures three processes with ten streams of 40 appends a second.
// In the runs with a fault, the maxima are the stall that the other two suffered.
func BenchmarkTraffic(b *testing.B) {
	b.Run("idle", func(b *testing.B) { benchmarkTraffic(b, 3, 10, Traffic{0, 10 * time.Second, 50_000}, nil) })
	b.Run("steady", func(b *testing.B) { benchmarkTraffic(b, 3, 10, Traffic{40.0 / 3, 30 * time.Second, 50_000}, nil) })
	b.Run("kill", func(b *testing.B) {
		benchmarkTraffic(b, 3, 10, Traffic{20, 10 * time.Second, 50_000}, func(p *process) { kill(p) })
	})
	b.Run("pause", func(b *testing.B) {
		benchmarkTraffic(b, 3, 10, Traffic{20, 10 * time.Second, 50_000}, (*process).pause)
	})
}

// BenchmarkScale gives each member two streams and 125 appends a second, of 17 KB on average.
func BenchmarkScale(b *testing.B) {
	b.Run("12 idle", func(b *testing.B) { benchmarkTraffic(b, 12, 24, Traffic{0, 10 * time.Second, 29_000}, nil) })
	for _, n := range []int{3, 6, 12} {
		b.Run(strconv.Itoa(n), func(b *testing.B) {
			benchmarkTraffic(b, n, 2*n, Traffic{125 / float64(2*n), 15 * time.Second, 29_000}, nil)
		})
	}
}

func benchmarkTraffic(b *testing.B, members, streams int, traffic Traffic, fault func(*process)) {
	var names []string
	for i := range streams {
		names = append(names, strconv.Itoa(i))
	}
	cl := newCluster(b, members, names...)
	start(cl.members...)
	cl.awaitSettled(cl.members...)
	measured := cl.members
	if fault != nil {
		measured = measured[1:]
	}
	costs := make([]Cost, len(measured))
	var wg sync.WaitGroup
	for i, p := range measured {
		wg.Go(func() {
			if err := p.invoke("Run", traffic, &costs[i]); err != nil {
				b.Error(err)
			}
		})
	}
	if fault != nil {
		time.Sleep(2 * time.Second)
		fault(cl.members[0])
	}
	wg.Wait()
	var all Cost
	for _, c := range costs {
		all = Cost{all.Cores + c.Cores, max(all.PeakMiB, c.PeakMiB), append(all.Acks, c.Acks...), append(all.Lags, c.Lags...)}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(all.Cores/float64(len(costs)), "cores/member")
	b.ReportMetric(all.PeakMiB, "peak-MiB")
	b.ReportMetric(float64(len(all.Acks))/traffic.For.Seconds(), "appends/s")
	for what, times := range map[string][]time.Duration{"ack": all.Acks, "read": all.Lags} {
		slices.Sort(times)
		if len(times) > 0 {
			for name, at := range map[string]int{"p50": len(times) / 2, "p99": len(times) * 99 / 100, "max": len(times) - 1} {
				b.ReportMetric(times[at].Seconds()*1000, what+"-"+name+"-ms")
			}
		}
	}
}
