// Package rig runs Vouch's processes on this machine and does harm to them, their disks and their
// network. A failure of the rig itself is kept for Close, so that scenarios read as plain scripts.
package rig

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// Ports is how many ports a cluster needs, from its first.
const Ports = 300

// A Rig is a set of processes. One goroutine at a time may use it.
type Rig struct {
	Servers, Gateways, Hosts []*Process

	vouch, dir string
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

// Addresses returns the URLs of a cluster's three servers and two gateways.
func Addresses(port int) (servers, gateways []string) {
	url := func(offset int) string { return "http://" + loopback(port+offset) }
	return []string{url(0), url(1), url(2)}, []string{url(100), url(101)}
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// AddCluster adds the processes that listen at Addresses(port), without starting them.
func (r *Rig) AddCluster(port int) {
	servers, gateways := Addresses(port)
	var members []string
	for i := range servers {
		members = append(members, fmt.Sprintf("server-%d=%s", i, loopback(port+i)))
	}
	for i := range servers {
		name := fmt.Sprint("server-", i)
		p := r.add(name, "server", "--name", name, "--members", strings.Join(members, ","), "--exact-slots", "1")
		p.ports = []int{port + i, port + 200 + i, port + 250 + i}
		r.Servers = append(r.Servers, p)
	}
	for i := range gateways {
		r.Gateways = append(r.Gateways, r.add(fmt.Sprint("gateway-", i), "collector", "--listen", loopback(port+100+i), "--servers", strings.Join(servers, ",")))
	}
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
	p := &Process{Name: name, dir: filepath.Join(r.dir, name), group: firstGroup + uint32(len(r.all))}
	p.args = append(args, "--dir", p.dir)
	r.all = append(r.all, p)
	return p
}

// StartAll starts every process that is not running.
func (r *Rig) StartAll() { r.Start(r.all...) }

// Close kills every process, and returns what went wrong with the rig.
func (r *Rig) Close() error {
	r.Kill(slices.DeleteFunc(r.all, func(p *Process) bool { return !p.running() })...)
	return r.err
}

func (r *Rig) try(err error) { r.err = errors.Join(r.err, err) }
