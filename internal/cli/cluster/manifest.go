// Package cluster runs a whole cluster on one machine, every node a process of its own.
//
// Its folder holds:
//
//	cluster.json   the Manifest, written once the cluster answers
//	servers        how many servers share the data
//	zones          how many zones they are in
//	credentials/   of a secure cluster, as `vouch certs` makes them
//	NAME/          one process's state, and nothing else: it may be emptied
//	NAME.log       that process's output
package cluster

import (
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"vouch/internal/log/placement"
	"vouch/internal/sched/memory"
)

// Roles of processes.
const (
	Server  = "server"
	Gateway = "gateway"
	Host    = "host"
)

const (
	pushPorts   = 100 // Gateway i listens this far above server i.
	maxNodes    = placement.MaxMembers
	maxGateways = 100 // It keeps the ranges of ports apart.
)

// demoPort is how far above the first server the demo listens: past the servers, and short of the gateways.
const demoPort = 60

// Config describes a cluster.
type Config struct {
	Binary     string // vouch; simulated hosts are the vouch-host beside it
	Dir        string
	Nodes      int
	Zones      int
	Gateways   int
	Hosts      int
	Port       int      // the first server's; all others are counted up from it
	Secure     bool     // TLS and credentials on every port
	ServerArgs []string // further flags for every server
}

// A Manifest is the content of cluster.json.
type Manifest struct {
	Query       []string  `json:"query"`
	Push        []string  `json:"push"`
	Demo        string    `json:"demo,omitempty"` // where `up` serves it, if there are hosts
	Processes   []Process `json:"processes"`
	Credentials string    `json:"credentials,omitempty"` // their folder, if the cluster is secure
}

// leastCores leaves a server room for queries while it computes summaries and collects its garbage.
const leastCores = 4

// A Process is one node. Running its Argv, from any folder, brings it back.
type Process struct {
	Name string   `json:"name"`
	Role string   `json:"role"`
	Zone string   `json:"zone,omitempty"` // a server's
	Pid  int      `json:"pid"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
}

func (c Config) check() error {
	switch {
	case c.Nodes < 1 || c.Nodes > maxNodes:
		return fmt.Errorf("--nodes must be from 1 to %d", maxNodes)
	case c.Zones < 1 || c.Zones > c.Nodes:
		return fmt.Errorf("--zones must be from 1 to the number of servers, %d", c.Nodes)
	case c.Gateways < 0 || c.Gateways > maxGateways:
		return fmt.Errorf("--gateways must be from 0 to %d", maxGateways)
	case c.Hosts < 0:
		return fmt.Errorf("--hosts must be 0 or more, not %d", c.Hosts)
	case c.Port < 1 || slices.Max(c.Ports()) > 65535:
		return fmt.Errorf("--port must be from 1 to %d, as the cluster's ports are counted up from it", 65535-slices.Max(c.Ports())+c.Port)
	}
	return nil
}

// Ports lists every port that the cluster listens on, but for those that the kernel picks.
func (c Config) Ports() []int {
	var ports []int
	for i := range c.Nodes {
		ports = append(ports, c.Port+i)
		if c.Nodes > 1 {
			ports = append(ports, c.Port+200+i) // the log's
		}
	}
	for i := range c.Gateways {
		ports = append(ports, c.Port+pushPorts+i)
	}
	if c.Hosts > 0 {
		ports = append(ports, c.Port+demoPort)
	}
	return ports
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func nameOf(role string, i int) string { return fmt.Sprintf("%s-%d", role, i) }

func (c Config) hostBinary() string { return filepath.Join(filepath.Dir(c.Binary), "vouch-host") }

// manifest is the manifest without pids, its processes in the order to start them in.
func (c Config) manifest() Manifest {
	m := Manifest{Push: []string{}}
	scheme := "http://"
	if c.Secure {
		scheme, m.Credentials = "https://", filepath.Join(c.Dir, credentialsFolder)
	}
	add := func(role string, i int, argv ...string) {
		if c.Secure {
			argv = append(argv, "--credentials", m.FolderOf(holder(role, nameOf(role, i))))
		}
		dir := filepath.Join(c.Dir, nameOf(role, i))
		m.Processes = append(m.Processes, Process{Name: nameOf(role, i), Role: role, Dir: dir, Argv: append(argv, "--dir", dir)})
	}
	var members []string
	for i := range c.Nodes {
		members = append(members, nameOf(Server, i)+"="+loopback(c.Port+i))
		m.Query = append(m.Query, scheme+loopback(c.Port+i))
	}
	for i := range c.Nodes {
		zone := nameOf("zone", i*c.Zones/c.Nodes)
		argv := []string{c.Binary, "server", "--name", nameOf(Server, i), "--members", strings.Join(members, ","), "--zone", zone}
		if share := max(leastCores, runtime.NumCPU()/len(members)); share < runtime.NumCPU() {
			// A garbage collection takes every core that it may, which would stall the other servers.
			argv = append(argv, "--cores", strconv.Itoa(share))
		}
		if len(members) > 1 { // Each would take all of the machine's for its own.
			argv = append(argv, "--memory", max(memory.Least, memory.Available()/memory.Size(len(members))>>20<<20).String())
		}
		add(Server, i, append(argv, c.ServerArgs...)...)
		m.Processes[i].Zone = zone
	}
	servers := strings.Join(m.Query, ",")
	for i := range c.Gateways {
		listen := loopback(c.Port + pushPorts + i)
		m.Push = append(m.Push, scheme+listen)
		add(Gateway, i, c.Binary, "collector", "--listen", listen, "--servers", servers, "--allow-changes")
	}
	if c.Hosts > 0 {
		m.Demo = scheme + loopback(c.Port+demoPort)
	}
	for i := range c.Hosts {
		add(Host, i, c.hostBinary(), "--index", fmt.Sprint(i), "--servers", servers)
	}
	return m
}

// leaveOut forgets a server, and keeps those who have yet to start from sending to it.
func (m *Manifest) leaveOut(server string) {
	i := slices.IndexFunc(m.Processes, func(p Process) bool { return p.Name == server }) // Servers come first, in the order of Query.
	m.Processes, m.Query = slices.Delete(m.Processes, i, i+1), slices.Delete(m.Query, i, i+1)
	for _, p := range m.Processes {
		if flag := slices.Index(p.Argv, "--servers"); flag >= 0 {
			p.Argv[flag+1] = strings.Join(m.Query, ",")
		}
	}
}
