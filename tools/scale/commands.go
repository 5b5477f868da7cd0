package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"vouch/internal/wire/access"
	"vouch/tools/scale/check"
	"vouch/tools/scale/fleet"
	"vouch/tools/scale/host"
	"vouch/tools/scale/load"
	"vouch/tools/scale/meter"
	"vouch/tools/scale/record"
	"vouch/tools/scale/report"
	"vouch/tools/scale/world"
)

func prepareCommand(f *flag.FlagSet) func(context.Context) error {
	run, servers := fleetFlags(f), serversFlag(f)
	corpusFlag(f, run)
	return func(ctx context.Context) error { return load.Prepare(ctx, *servers, run.Fleet(), os.Stdout) }
}

// hostFlags are those that `hosts` passes on to each `host`.
func hostFlags(f *flag.FlagSet) (*record.Run, func() host.Config) {
	run, servers, cfg := fleetFlags(f), serversFlag(f), new(host.Config)
	f.StringVar(&cfg.Dir, "dir", "hosts", "the `folder` for spools and logs; a host that finds its own there loads no history")
	f.DurationVar(&cfg.History, "history", 30*time.Minute, "how much history to load; under an hour")
	f.Int64Var(&cfg.Pace, "pace", 12, "how many `times` the live rate to load it at, if the cluster keeps up")
	gateways := gatewaysFlag(f, "to push to in place of running collectors")
	return run, func() host.Config {
		cfg.Servers, cfg.Gateways = *servers, gateways()
		cfg.Credentials = f.Lookup("credentials").Value.String()
		return *cfg
	}
}

func spreadFlag(f *flag.FlagSet) *time.Duration {
	return f.Duration("spread", 15*time.Second, "the time over which processes start, and the hosts of each")
}

func hostCommand(f *flag.FlagSet) func(context.Context) error {
	run, config := hostFlags(f)
	spread := spreadFlag(f)
	return func(ctx context.Context) error {
		var hosts []world.Host
		all := run.Fleet()
		for _, arg := range f.Args() {
			index, err := strconv.Atoi(arg)
			if err != nil {
				return err
			}
			hosts = append(hosts, all.Host(index))
		}
		return host.Run(ctx, all, hosts, config(), *spread)
	}
}

func hostsCommand(f *flag.FlagSet) func(context.Context) error {
	run, config := hostFlags(f)
	share, spread := shareFlag(f), spreadFlag(f)
	together := f.Int("together", 250, "how many `hosts` share a process")
	return func(ctx context.Context) error {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		cfg := config()
		m := fleet.Machine{Dir: cfg.Dir, Hosts: run.Fleet().Hosts(*share)}
		if cfg.Credentials != "" {
			var holders []access.Holder
			for _, h := range m.Hosts {
				holders = append(holders, access.ForHost(h.Name))
			}
			if _, err := access.Issue(cfg.Credentials, holders...); err != nil {
				return err
			}
		}
		argv := []string{self, "host", "-servers", strings.Join(cfg.Servers, ",")}
		for _, name := range []string{"scale", "seed", "history", "pace", "gateways", "credentials", "dir", "spread"} {
			argv = append(argv, "-"+name, f.Lookup(name).Value.String())
		}
		return m.Supervise(ctx, argv, *together, *spread)
	}
}

func crowdCommand(f *flag.FlagSet) func(context.Context) error {
	run, config := hostFlags(f)
	share := shareFlag(f)
	return func(ctx context.Context) error {
		crowd := &host.Crowd{Config: config()}
		return crowd.Run(ctx, run.Fleet().Hosts(*share), 15*time.Second)
	}
}

func watchCommand(f *flag.FlagSet) func(context.Context) error {
	run, servers, share, out := runFlags(f), serversFlag(f), shareFlag(f), outFlag(f)
	dir := f.String("dir", "hosts", "the `folder` that was given to the hosts")
	oneIn := f.Int("audit-one-in", 1, "audit the samples of one in so many `hosts`")
	patience := f.Duration("audit-for", 5*time.Minute, "how long the audit may take; one that does not finish is a broken promise")
	return func(ctx context.Context) error {
		m := fleet.Machine{Dir: *dir, Hosts: run.Fleet().Hosts(*share)}
		defer m.Mend()
		r, err := m.Watch(ctx, *servers, *run)
		if err != nil {
			return err
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, *patience)
		defer cancel()
		if err := check.Audit(ctx, *servers, r, *oneIn); err != nil {
			r.Broken = append(r.Broken, fmt.Sprintf("saved: the audit of the share %v did not finish: %v", share, err))
		}
		fmt.Printf("audited in %.0f s; %d broken\n", time.Since(began).Seconds(), len(r.Broken))
		return r.Write(*out, fmt.Sprintf("hosts-%d", share.Index))
	}
}

func loadCommand(f *flag.FlagSet) func(context.Context) error {
	run, servers, share, out := runFlags(f), serversFlag(f), shareFlag(f), outFlag(f)
	corpusFlag(f, run)
	cfg, gateways := load.Config{Progress: os.Stdout}, gatewaysFlag(f, "to ask through in place of asking the servers")
	f.DurationVar(&cfg.Warmup, "warmup", 30*time.Second, "how long before the start all dashboards open; with 0, the opening of every dashboard is measured")
	f.DurationVar(&cfg.Timeout, "patience", 500*time.Millisecond, "how long a server may be silent before a panel asks another too")
	f.Float64Var(&cfg.OneOffs, "one-offs", 70, "how many `queries` a second, at scale 1, are asked once and never again")
	f.IntVar(&cfg.Checks, "checks", 2000, "about how many `answers` all machines draw uniformly; more are drawn near faults")
	return func(ctx context.Context) error {
		cfg.Run, cfg.Servers, cfg.Share, cfg.Gateways = *run, *servers, *share, gateways()
		return load.Run(ctx, cfg).Write(*out, fmt.Sprintf("load-%d", share.Index))
	}
}

func meterCommand(f *flag.FlagSet) func(context.Context) error {
	run, out, server := runFlags(f), outFlag(f), new(meter.Server)
	f.StringVar(&server.Name, "name", "server-0", "what to call the server")
	f.StringVar(&server.URL, "server", "http://127.0.0.1:9090", "its `URL`")
	f.StringVar(&server.Dir, "dir", "", "its `folder`, exactly as it was given")
	return func(ctx context.Context) error { return server.Measure(ctx, *run, *out) }
}

func reportCommand(f *flag.FlagSet) func(context.Context) error {
	plot := f.String("plot", "", "an SVG `file` to draw the run in")
	var marks []record.Mark
	f.Func("mark", "a fault that came from outside, as `from,to,name` in Unix seconds; a server's restart needs none", func(text string) error {
		var from, to int64
		_, err := fmt.Sscanf(text, "%d,%d,", &from, &to)
		marks = append(marks, record.Mark{Name: text[strings.LastIndex(text, ",")+1:], From: time.Unix(from, 0), To: time.Unix(to, 0)})
		return err
	})
	return func(context.Context) error {
		r, err := record.Read(f.Args()...)
		if err != nil {
			return err
		}
		rep := report.New(r, marks...)
		rep.Markdown(os.Stdout)
		if *plot != "" {
			var svg bytes.Buffer
			rep.SVG(&svg)
			err = os.WriteFile(*plot, svg.Bytes(), 0o644)
		}
		if len(rep.Verdict.Broken) > 0 {
			err = errors.Join(err, errors.New("promises were broken"))
		}
		return err
	}
}
