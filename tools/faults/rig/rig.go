// Package rig runs Vouch's processes on this machine and does harm to them, their disks and their
// network. A failure of the rig itself is kept for Close, so that scenarios read as plain scripts.
package rig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// A Rig is a set of processes. One goroutine at a time may use it.
type Rig struct {
	Servers, Gateways, Hosts []*Process

	vouch, dir string
	port       int // the cluster's first
	isolated   bool
	record     *record.Writer
	all        []*Process
	err        error
}

// New returns a rig with no processes. isolated says that this process is root, with network and mount
// namespaces of its own, which Block and LimitDisk need.
func New(vouch, dir string, isolated bool, w *record.Writer) *Rig {
	r := &Rig{vouch: vouch, dir: dir, isolated: isolated, record: w}
	if isolated {
		r.prepareNetwork()
	}
	return r
}

// AddCollector adds a collector that scrapes a host from targets, a host:port, without starting it.
func (r *Rig) AddCollector(name string, host workload.Producer, targets string, servers []string) *Process {
	config := filepath.Join(r.dir, name+".yml")
	r.try(os.WriteFile(config, fmt.Appendf(nil, `scrape_configs:
- job_name: %s
  scrape_interval: %dms
  metrics_path: /%s/%s
  static_configs:
  - targets: [%q]
    labels: {instance: %s, depot: %s}
`, host.Job, workload.Interval, host.ID, name, targets, host.ID, host.Depot), 0o644))
	return r.add(name, "collector", "--config", config, "--servers", strings.Join(servers, ","))
}

func (r *Rig) add(name string, args ...string) *Process {
	p := &Process{Name: name, Binary: r.vouch, dir: filepath.Join(r.dir, name), group: firstGroup + uint32(len(r.all))}
	p.args = append(args, "--dir", p.dir)
	r.all = append(r.all, p)
	return p
}

// StartAll starts every process that is not running.
func (r *Rig) StartAll() { r.Start(r.all...) }

// Close kills every process, and returns what went wrong with the rig.
func (r *Rig) Close() error {
	r.Kill(slices.DeleteFunc(r.all, func(p *Process) bool { return !p.Running() })...)
	return r.err
}

func (r *Rig) try(err error) { r.err = errors.Join(r.err, err) }
