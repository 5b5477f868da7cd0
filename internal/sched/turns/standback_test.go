package turns

import (
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkARoundTripBesideTasks has a task for each core and one more, as a server has while it collects garbage.
func BenchmarkARoundTripBesideTasks(b *testing.B) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer l.Close()
	var others sync.WaitGroup
	defer others.Wait()
	others.Go(func() {
		if c, err := l.Accept(); err == nil {
			_, _ = io.Copy(struct{ io.Writer }{c}, struct{ io.Reader }{c})
			c.Close()
		}
	})
	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	var stop atomic.Bool
	var pieces atomic.Int64
	defer stop.Store(true)
	for range runtime.GOMAXPROCS(0) + 1 {
		others.Go(func() {
			for task := (*Queue)(nil).Task(History); !stop.Load(); pieces.Add(1) {
				task.Yield()
				for began := time.Now(); time.Since(began) < 100*time.Microsecond; {
				}
			}
		})
	}
	var trips []time.Duration
	for letter := make([]byte, 1); b.Loop(); {
		began := time.Now()
		_, _ = c.Write(letter)
		if _, err := c.Read(letter); err != nil {
			b.Fatal(err)
		}
		trips = append(trips, time.Since(began))
	}
	slices.Sort(trips)
	b.ReportMetric(trips[len(trips)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(pieces.Load())*100e-6/b.Elapsed().Seconds(), "tasks-cores")
}

func TestATaskThatStandsBackComesBackAndLeavesNothingInItsPipe(t *testing.T) {
	var tasks sync.WaitGroup
	for range 8 {
		tasks.Go(func() {
			e, err := newEcho()
			for i := 0; i < 70_000/8 && err == nil && !e.sent; i++ {
				err = e.in.Read(e.poll)
				standBack()
			}
			if err != nil || e.sent {
				t.Errorf("a byte is left: %t (%v)", e.sent, err)
			}
		})
	}
	tasks.Wait()
}
