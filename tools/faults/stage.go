package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"vouch/tools/faults/load"
	"vouch/tools/faults/record"
	"vouch/tools/faults/rig"
	"vouch/tools/faults/workload"
)

// playCommand is how the suite has its children run one scenario.
const playCommand = "play"

// A stage is one cluster under load: what a scenario's script acts on.
type stage struct {
	*rig.Rig
	ctx    context.Context
	load   *load.Load
	record *record.Writer

	vouch, dir         string
	oldBuild, newBuild string // of an upgrade
	port               int    // of the cluster to start; 0 if it runs elsewhere
	long, isolated     bool
	servers, gateways  []string // at the start
	fleet              []workload.Producer
	targets            string
	err                error // why the script did not test what it is meant to
}

func newFleet(hosts, pushers int) []workload.Producer {
	return workload.Fleet(hosts, pushers, time.Now().Add(-load.History).UnixMilli())
}

func play(ctx context.Context, args []string) error {
	s := &stage{ctx: ctx}
	flags := flag.NewFlagSet(playCommand, flag.ExitOnError)
	flags.StringVar(&s.vouch, "vouch", "", "")
	flags.StringVar(&s.dir, "dir", "", "")
	flags.IntVar(&s.port, "port", 0, "")
	// The suite passes these two on: its own -long, and whether it could give the scenario a network of its own. Nobody sets them by hand.
	flags.BoolVar(&s.long, "long", false, "")
	flags.BoolVar(&s.isolated, "isolated", false, "")
	_ = flags.Parse(args) // It exits on an error.
	chosen, err := choose(flags.Args(), false)
	if err != nil {
		return err
	}
	if chosen[0].older {
		if s.oldBuild, err = rig.BuildRelease(s.ctx, convertedRelease); err != nil {
			return err
		}
		s.newBuild = s.vouch
		s.vouch = s.oldBuild
	}
	s.fleet = newFleet(9, 6)
	s.servers, s.gateways = rig.Addresses(s.port, cmp.Or(chosen[0].servers, 3))
	return s.perform(chosen[0])
}

// drive loads a cluster that somebody else runs and harms.
func drive(ctx context.Context, args []string) error {
	s := &stage{ctx: ctx}
	flags := flag.NewFlagSet("drive", flag.ExitOnError)
	servers := flags.String("servers", "", "the `URLs` of all servers, with commas; they must hold no samples yet")
	gateways := flags.String("gateways", "", "the `URLs` of the gateways")
	lasting := flags.Duration("for", 2*time.Minute, "how long to keep the load on; all faults must be over by then")
	// This adds the demands of 10 s, 95% from summaries and nobody absent. It is off because worse faults rightly miss them. Turn it on
	// if your faults take at most one server at a time. No gain was measured: journal/checks/real-machines.md.
	oneLost := flags.Bool("one-lost", false, "demand the progress that is promised with one server of three lost")
	hosts := flags.Int("hosts", 9, "collectors to run on this machine")
	pushers := flags.Int("pushers", 6, "producers that push")
	steady := flags.Int("steady", 0, "more producers, which push 5,000 samples a second each, and are audited by count and sum")
	flags.StringVar(&s.vouch, "vouch", "bin/vouch", "the `binary` for those collectors")
	flags.StringVar(&s.dir, "dir", "faults", "new `folder` for the record and the collectors")
	_ = flags.Parse(args) // It exits on an error.
	if *servers == "" || *gateways == "" || *pushers < 1 {
		return errors.New("drive needs -servers, -gateways and at least one pusher")
	}
	s.servers, s.gateways, s.fleet = strings.Split(*servers, ","), strings.Split(*gateways, ","), newFleet(*hosts, *pushers)
	outside := scenario{script: func(s *stage) {
		fmt.Printf("The cluster is warm. The load stays on until %s.\n", time.Now().Add(*lasting).Format(time.TimeOnly))
		if *steady > 0 {
			s.load.PushSteadily(ctx, *steady, *lasting)
		} else {
			s.wait(lasting.Seconds())
		}
	}}
	if *oneLost {
		outside.demands = oneServerLost
	}
	return s.perform(outside)
}

// perform runs a scenario, and checks its record.
func (s *stage) perform(scenario scenario) error {
	if err := errors.Join(os.MkdirAll(filepath.Dir(s.dir), 0o755), os.Mkdir(s.dir, 0o755)); err != nil {
		return err
	}
	if scenario.cast != nil {
		scenario.cast(s.fleet)
	}
	path := s.recordPath()
	header := record.Header{Servers: s.servers, Zones: map[string]string{}, Shards: cmp.Or(scenario.shards, 8), Fleet: s.fleet, Demands: scenario.demands}
	for i, url := range s.servers {
		header.Zones[url] = scenario.zoneOf(i)
	}
	var err error
	if s.record, err = record.Create(path, header); err != nil {
		return err
	}
	s.Rig, s.load = rig.New(s.vouch, s.dir, s.isolated, s.record), load.New(s.servers, s.gateways, s.fleet, s.record)
	if err := errors.Join(s.run(scenario), s.record.Close()); err != nil {
		return err
	}
	return errors.Join(judge(path), s.err)
}

func (s *stage) recordPath() string { return filepath.Join(s.dir, "record.jsonl") }

func (s *stage) run(scenario scenario) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	s.targets = listener.Addr().String()
	targets := &http.Server{Handler: s.load.Targets()}
	var serving sync.WaitGroup
	defer serving.Wait()
	defer targets.Close()
	serving.Go(func() { _ = targets.Serve(listener) }) // It ends with Close.

	if s.port != 0 {
		s.AddCluster(s.port, len(s.servers), cmp.Or(scenario.shards, 8), scenario.flags...)
	}
	for i, server := range s.Servers {
		if zone := scenario.zoneOf(i); zone != "" {
			server.AddFlags("--zone", zone)
		}
	}
	for _, p := range s.fleet {
		if !p.Pushes {
			s.Hosts = append(s.Hosts, s.AddCollector(p.ID, p, s.targets, rig.Seeds(s.servers)))
		}
	}
	if scenario.smallDisks {
		for _, server := range s.Servers {
			s.LimitDisk(server)
		}
	}
	if scenario.ownDisks != nil {
		s.GiveDisks(scenario.ownDisks(s)...)
	}
	var bystander *rig.Process
	if scenario.demands.Speed > 0 {
		bystander = s.AddBystander()
	}
	s.StartAll()
	s.Found(s.ctx)
	err = s.load.Run(s.ctx, func() {
		var timing sync.WaitGroup
		defer timing.Wait()
		ctx, stop := context.WithCancel(s.ctx)
		defer stop()
		if bystander != nil {
			timing.Go(func() { s.load.TimeBystander(ctx, bystander.URL) })
		}
		s.wait(5)
		scenario.script(s)
	})
	return errors.Join(err, s.Close())
}

func (s *stage) wait(seconds float64) {
	select {
	case <-s.ctx.Done():
	case <-time.After(time.Duration(seconds * float64(time.Second))):
	}
}

// await waits until something is so, and fails the run if that takes more than five minutes.
func (s *stage) await(what string, so func() bool) {
	for deadline := time.Now().Add(5 * time.Minute); !so() && s.ctx.Err() == nil; s.wait(0.1) {
		if time.Now().After(deadline) {
			s.err = errors.Join(s.err, fmt.Errorf("gave up waiting until %s", what))
			return
		}
	}
	s.record.Note("seen", "", what)
}

// revive starts a server, and waits until it says that it has caught up.
func (s *stage) revive(server int) {
	s.Start(s.Servers[server])
	s.await(s.Servers[server].Name+" is ready", func() bool { return s.load.Get(s.ctx, s.Servers[server].URL+"/-/ready").OK() })
}
