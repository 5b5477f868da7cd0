package e2e_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/sched/pause"
	"vouch/tools/harness"
)

// BenchmarkExport imports counters into one server, exports them, and compares every sample. Give it -benchtime 3x.
func BenchmarkExport(b *testing.B) {
	for _, shape := range []struct {
		hosts, each, samples, every int64
		isUnique                    bool // each series has a label value of its own
	}{
		{100, 500, 10, 15_000, true}, {2000, 500, 10, 15_000, true},
		{2, 5, 100_000, 1000, false}, {10, 10, 600_000, 1000, false},
		{40, 225, 5759, 15_000, false},
	} {
		b.Run(fmt.Sprintf("%d series of %d", shape.hosts*shape.each, shape.samples), func(b *testing.B) {
			c, source, rng := harness.Up(b, "--nodes", "1"), b.TempDir(), rand.New(rand.NewPCG(1, 0))
			var all []pastSeries
			for i := range shape.hosts * shape.each {
				id, total := i%shape.each, 0.0
				if shape.isUnique {
					id = i
				}
				name := labels.FromStrings("__name__", fmt.Sprint("metric_", i%shape.each%25), "id", fmt.Sprint("id-", id), "instance", fmt.Sprint("host-", i/shape.each), "job", "node")
				all = append(all, pastSeries{labels: name, first: (time.Now().UnixMilli()/dayMs - 8) * dayMs, every: shape.every, count: shape.samples,
					float: func(int64) float64 { total += float64(rng.IntN(1000)); return total }})
			}
			writePast(b, source, all)
			run := func(args ...string) (peakBytes int64) {
				cmd := exec.CommandContext(b.Context(), harness.Vouch(), append(args, "--server", c.Query[0])...)
				var output strings.Builder
				cmd.Stdout, cmd.Stderr = &output, &output
				harness.Must(b, cmd.Start())
				peak := watchMemory(b, cmd.Process.Pid)
				if err := cmd.Wait(); err != nil {
					b.Fatal(err, output.String())
				}
				return peak()
			}
			run("import", source, "--bookmark", filepath.Join(b.TempDir(), "bookmark"))
			dir, server := filepath.Join(b.TempDir(), "blocks"), c.Process("server-0").Pid
			for b.Loop() {
				harness.Must(b, os.RemoveAll(dir))
				before, began, serverPeak := watchMemory(b, server)(), time.Now(), watchMemory(b, server)
				peak := run("export", dir)
				took := time.Since(began).Seconds()
				b.Logf("%.2f s, %.1f million samples/s, %d MiB; the server had %d MiB, and at most %d", took, float64(int64(len(all))*(shape.samples+1))/took/1e6, peak>>20, before>>20, serverPeak()>>20)
			}
			wantDigest(b, dir, digestOf(b, source))
		})
	}
}

// watchMemory looks at a process's resident bytes until it is asked for the most.
func watchMemory(b *testing.B, pid int) (peak func() int64) {
	ctx, stop := context.WithCancel(b.Context())
	var watching sync.WaitGroup
	var most int64
	watching.Go(func() {
		p, _ := procfs.NewProc(pid)
		for more := true; more; more = pause.For(ctx, 10*time.Millisecond) {
			stat, _ := p.Stat() // It is zero once the process has ended.
			most = max(most, int64(stat.ResidentMemory()))
		}
	})
	return func() int64 { stop(); watching.Wait(); return most }
}
