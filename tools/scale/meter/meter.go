// Package meter measures a server from outside, through its machine's /proc.
package meter

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"vouch/internal/sched/pause"
	"vouch/tools/scale/api"
	"vouch/tools/scale/record"
)

const period = record.Tick / 2

// A Server is the `vouch server` that has Dir as its folder, whichever process that is at the time.
type Server struct{ Name, URL, Dir string }

// Measure reads the server until the run ends. It saves as it goes, in a part of its own, so after
// a power loss it can simply be started again.
func (s Server) Measure(ctx context.Context, run record.Run, out string) error {
	r, name := record.New(run), fmt.Sprintf("meter-%s-%d", s.Name, time.Now().Unix())
	for pid := 0; time.Now().Before(run.End().Add(period)); {
		if !pause.For(ctx, time.Until(time.Now().Truncate(period).Add(period))) {
			break
		}
		if !s.runsAs(pid) {
			pid = s.find()
		}
		r.Readings = append(r.Readings, s.read(ctx, pid))
		if err := r.Write(out, name); err != nil {
			return err
		}
	}
	return nil
}

func (s Server) runsAs(pid int) bool {
	p, _ := procfs.NewProc(pid)
	argv, _ := p.CmdLine()
	return len(argv) > 1 && argv[1] == "server" && (slices.Contains(argv, s.Dir) || slices.Contains(argv, "--dir="+s.Dir))
}

func (s Server) find() int {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if s.runsAs(p.PID) {
			return p.PID
		}
	}
	return 0
}

// read leaves at zero what it cannot learn, as when the server is dead.
func (s Server) read(ctx context.Context, pid int) record.Reading {
	r := record.Reading{Server: s.Name, At: time.Now(), Pid: pid}
	r.CPU, _ = CPU(pid)
	r.Resident, r.Private = Memory(pid)
	if p, err := procfs.NewProc(pid); err == nil {
		io, _ := p.IO()
		r.Written = float64(io.WriteBytes)
	}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		c := stat.CPUTotal
		r.MachineCPU = c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
		r.Received, r.Sent = traffic(proc)
	}
	r.Disk, r.Metrics = diskUsage(s.Dir), s.metrics(ctx)
	return r
}

// traffic is that of the busiest interface but loopback, so that a tunnel is not counted twice.
func traffic(proc procfs.FS) (received, sent float64) {
	devices, _ := proc.NetDev()
	for _, d := range devices {
		if d.Name != "lo" && float64(d.RxBytes+d.TxBytes) > received+sent {
			received, sent = float64(d.RxBytes), float64(d.TxBytes)
		}
	}
	return received, sent
}

func diskUsage(dir string) (bytes float64) {
	counted := map[uint64]bool{} // A file may have several names.
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil && !counted[stat.Ino] {
			counted[stat.Ino], bytes = true, bytes+512*float64(stat.Blocks)
		}
		return nil
	})
	return bytes
}

func (s Server) metrics(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, period/2)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.URL+"/metrics", nil)
	if err != nil {
		return nil
	}
	resp, err := api.Client().Do(req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil
	}
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); strings.HasPrefix(name, "vouch_rule") || strings.HasPrefix(name, "vouch_shard_p") {
			name, _, _ = strings.Cut(name, "{shard=")
			v, _ := strconv.ParseFloat(value, 64)
			metrics[name] += v
		}
	}
	return metrics
}

// CPU returns the seconds of processor time that a process has used.
func CPU(pid int) (float64, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := p.Stat()
	return stat.CPUTime(), err
}

// Memory returns a process's resident bytes, and those of them that no file backs.
func Memory(pid int) (resident, private float64) {
	p, _ := procfs.NewProc(pid)
	status, _ := p.NewStatus()
	return float64(status.VmRSS), float64(status.RssAnon)
}
