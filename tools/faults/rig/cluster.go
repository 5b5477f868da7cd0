package rig

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"strings"
)

// Ports is how many ports a cluster needs, from its first.
const Ports = 300

// Where processes listen, counted from the cluster's first port.
const (
	restorerPorts = 20
	bystanderPort = 40
	gatewayPorts  = 100
)

// Addresses returns the URLs of a cluster's founding servers and its two gateways.
func Addresses(port, founders int) (servers, gateways []string) {
	for i := range founders {
		servers = append(servers, "http://"+loopback(port+i))
	}
	return servers, []string{"http://" + loopback(port+gatewayPorts), "http://" + loopback(port+gatewayPorts+1)}
}

// Seeds are the few servers that a collector is told of. It must find the others.
func Seeds(servers []string) []string { return servers[:min(3, len(servers))] }

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// AddCluster adds the processes that listen at Addresses(port, founders), without starting them.
func (r *Rig) AddCluster(port, founders, shards int, flags ...string) {
	r.port = port
	servers, gateways := Addresses(port, founders)
	var members []string
	for i := range servers {
		members = append(members, fmt.Sprintf("server-%d=%s", i, loopback(port+i)))
	}
	for range servers {
		r.addServer(append([]string{"--members", strings.Join(members, ","), "--shards", strconv.Itoa(shards), "--exact-slots", "1"}, flags...)...)
	}
	for i := range gateways {
		r.Gateways = append(r.Gateways, r.add(fmt.Sprint("gateway-", i), "collector",
			"--listen", loopback(port+gatewayPorts+i), "--servers", strings.Join(Seeds(servers), ",")))
	}
}

// Found tells the running founders to found their cluster. A release before 0.6 needs no telling.
func (r *Rig) Found(ctx context.Context) {
	if len(r.Servers) == 0 {
		return
	}
	first := r.Servers[0]
	if exec.CommandContext(ctx, first.Binary, "init", "--help").Run() == nil && !r.Operate(ctx, first, "init") {
		r.try(errors.New("vouch init has failed"))
	}
}

// AddJoiner adds a server that will join through those that are running now, without starting it.
func (r *Rig) AddJoiner() *Process {
	var through []string
	for i, server := range r.Servers {
		if server.Running() {
			through = append(through, loopback(r.port+i))
		}
	}
	return r.addServer("--listen", loopback(r.port+len(r.Servers)), "--join", strings.Join(through, ","))
}

func (r *Rig) addServer(flags ...string) *Process {
	name, port := fmt.Sprint("server-", len(r.Servers)), r.port+len(r.Servers)
	p := r.add(name, append([]string{"server", "--name", name}, flags...)...)
	p.URL = "http://" + loopback(port)
	p.ports[HTTP], p.ports[Log] = []int{port}, []int{port + 200}
	p.ports[Everything] = append(p.ports[HTTP], p.ports[Log]...)
	r.Servers = append(r.Servers, p)
	return p
}

// AddRestorers adds the founders of a second cluster, which begins with a backup, without starting them.
func (r *Rig) AddRestorers(backup string, count int) (servers []*Process) {
	var members []string
	for i := range count {
		members = append(members, fmt.Sprintf("restored-%d=%s", i, loopback(r.port+restorerPorts+i)))
	}
	for _, member := range members {
		name, address, _ := strings.Cut(member, "=")
		p := r.add(name, "server", "--name", name, "--members", strings.Join(members, ","), "--restore", backup)
		p.URL = "http://" + address
		servers = append(servers, p)
	}
	return servers
}

// AddBystander adds a server that has nothing to do with the cluster, without starting it.
func (r *Rig) AddBystander() *Process {
	address := loopback(r.port + bystanderPort)
	p := r.add("bystander", "server", "--listen", address, "--shards", "1")
	p.URL = "http://" + address
	return p
}

// Operate runs a command of vouch's against a server, as an operator would, and reports whether it succeeded.
func (r *Rig) Operate(ctx context.Context, server *Process, args ...string) bool {
	output, err := exec.CommandContext(ctx, r.vouch, append(args, "--server", server.URL)...).CombinedOutput()
	r.record.Note("operate", server.Name, fmt.Sprintf("%s: %v: %s", args, err, output))
	return err == nil
}
