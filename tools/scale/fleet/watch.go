package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"vouch/internal/sched/pause"
	"vouch/tools/scale/api"
	"vouch/tools/scale/host"
	"vouch/tools/scale/meter"
	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

const (
	// settleWithin is how long after a run its last scrapes may take to be acknowledged.
	settleWithin = 150 * time.Second
	// inFlight is how long a request may still be on its way once its link is cut.
	inFlight = 30 * time.Second
)

// Watch takes the hosts, which must be running, through a run, and records their ledgers and cost.
// If some do not catch up, it cuts all off: queries then stop waiting for them, and what they did deliver can be audited.
func (m Machine) Watch(ctx context.Context, cluster api.Cluster, run record.Run) (*record.Record, error) {
	r := record.New(run)
	schedule, _ := json.Marshal(run.Schedule) // Plain values cannot fail.
	if err := os.WriteFile(filepath.Join(m.Dir, host.ScheduleFile), schedule, 0o644); err != nil {
		return nil, err
	}
	m.signal(host.Reload, everyHost)
	m.Mend() // The last run may have been killed.
	var wg sync.WaitGroup
	wg.Go(func() { m.measure(ctx, r) })
	m.disturb(ctx, run, &wg)
	during, stop := context.WithDeadline(ctx, run.End())
	defer stop()
	skew := cluster.WatchClock(during)
	r.Skews = append(r.Skews, skew)
	wg.Wait()

	behind, err := m.settle(ctx, r, skew)
	if err != nil || len(behind.Hosts) == 0 {
		return r, err
	}
	r.Add(record.Behind, r.Start, float64(len(behind.Hosts)))
	r.Broken = append(r.Broken, fmt.Sprintf("recovers: %d hosts, such as %s, had not caught up %v after the run", len(behind.Hosts), behind.Hosts[0].Name, settleWithin))
	m.signal(host.Cut, everyHost)
	pause.For(ctx, inFlight)
	for _, h := range behind.Hosts {
		entries, err := host.ReadLog(m.dirOf(h))
		if err != nil {
			return nil, err
		}
		account(r, h, entries, skew)
	}
	return r, nil
}

// Mend restores the links that Watch left cut.
func (m Machine) Mend() { m.signal(host.Mend, everyHost) }

func everyHost(world.Host) bool { return true }

// settle accounts for the hosts that deliver the whole run in time, and returns the others.
func (m Machine) settle(ctx context.Context, r *record.Record, skew api.Skew) (behind Machine, _ error) {
	behind.Dir = m.Dir
	deadline := time.Now().Add(settleWithin)
	for _, h := range m.Hosts {
		for {
			entries, err := host.ReadLog(m.dirOf(h))
			if err != nil {
				return behind, err
			}
			if ackedPast(h, entries, r.End()) {
				account(r, h, entries, skew)
				break
			}
			if time.Now().After(deadline) || !pause.For(ctx, time.Second) {
				behind.Hosts = append(behind.Hosts, h)
				break
			}
		}
	}
	return behind, nil
}

// disturb freezes and kills hosts. Their links follow the schedule by themselves. All is undone by the end, so that another run can follow.
func (m Machine) disturb(ctx context.Context, run record.Run, wg *sync.WaitGroup) {
	at := func(offset time.Duration, signal syscall.Signal, chosen func(world.Host) bool) {
		undoes := signal == syscall.SIGCONT
		wg.Go(func() {
			if pause.For(ctx, time.Until(run.Start.Add(min(offset, run.Duration)))) || undoes {
				m.signal(signal, chosen)
			}
		})
	}
	at(0, syscall.SIGSTOP, world.Host.Dies)
	at(run.Duration, syscall.SIGCONT, world.Host.Dies)
	if run.Restart > 0 {
		at(run.Restart, syscall.SIGKILL, world.Host.Restarts)
	}
}

// measure reads the hosts' processor time and memory at each tick.
func (m Machine) measure(ctx context.Context, r *record.Record) {
	used := map[int]float64{}
	for tick := 0; tick <= r.TickOf(r.End()) && pause.For(ctx, time.Until(r.Start.Add(time.Duration(tick)*record.Tick))); tick++ {
		during := time.Now().Add(-record.Tick / 2)
		for _, h := range m.Hosts {
			pid := m.pid(h)
			cpu, err := meter.CPU(pid)
			if err != nil || tick == 0 {
				used[pid] = cpu
				continue
			}
			_, private := meter.Memory(pid)
			r.Add(record.HostCPU, during, cpu-used[pid])
			r.Add(record.HostMemory, during, private*record.Tick.Seconds())
			used[pid] = cpu
		}
	}
}
