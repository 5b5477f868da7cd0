package rig

import (
	"fmt"
	"strings"
)

// All processes share one loopback. Each runs in a group of its own, which marks the connections that it
// opens, so a packet's two ends are known from that mark and the listening port.
const (
	firstGroup = 50000
	maxGroups  = 64
)

func (r *Rig) prepareNetwork() {
	r.command("", "ip", "link", "set", "lo", "up")
	rules := []byte(`add table ip faults
add chain ip faults marks { type filter hook output priority 0; }
add chain ip faults drops { type filter hook input priority 0; }
`)
	for group := firstGroup; group < firstGroup+maxGroups; group++ {
		rules = fmt.Appendf(rules, "add rule ip faults marks ct state new meta skgid %d ct mark set %d\n", group, group)
	}
	r.command(string(rules), "nft", "-f", "-")
}

// Traffic is what a server's ports are for.
type Traffic int

// The kinds of traffic.
const (
	HTTP Traffic = iota
	Log
	Everything
)

func (t Traffic) String() string { return [...]string{"HTTP", "the log", "everything"}[t] }

// Block silently drops every packet of some traffic that one of from sends to one of to. Clients still reach them all.
func (r *Rig) Block(traffic Traffic, from, to []*Process) {
	var rules strings.Builder
	for _, a := range from {
		for _, b := range to {
			r.record.Note("block", a.Name, fmt.Sprint(traffic, " to ", b.Name))
			for _, port := range b.ports[traffic] {
				fmt.Fprintf(&rules, "add rule ip faults drops ct mark %d tcp dport %d drop\n", a.group, port)
			}
			for _, port := range a.ports[traffic] {
				fmt.Fprintf(&rules, "add rule ip faults drops ct mark %d tcp sport %d drop\n", b.group, port)
			}
		}
	}
	r.command(rules.String(), "nft", "-f", "-")
}

// Separate blocks both ways.
func (r *Rig) Separate(traffic Traffic, a, b []*Process) {
	r.Block(traffic, a, b)
	r.Block(traffic, b, a)
}

// Heal ends every block.
func (r *Rig) Heal() {
	r.command("", "nft", "flush", "chain", "ip", "faults", "drops")
	r.record.Note("heal", "", "")
}
