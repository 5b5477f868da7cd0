package main

import (
	"flag"
	"strconv"
	"strings"
	"time"

	"vouch/tools/scale/api"
	"vouch/tools/scale/corpus"
	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

// fleetFlags must be the same for every command.
func fleetFlags(f *flag.FlagSet) *record.Run {
	r := new(record.Run)
	f.Float64Var(&r.Scale, "scale", 1, "the `fraction` of the whole fleet and its load")
	f.Uint64Var(&r.Seed, "seed", 1, "decides every host, sample and stall")
	return r
}

func corpusFlag(f *flag.FlagSet, r *record.Run) {
	f.Func("corpus", "a `file` of real queries to take 400 shapes from, each a line of JSON with expr, kind (panel or alert) and instant", func(path string) (err error) {
		if path != "" {
			r.Shapes, err = corpus.Read(path)
		}
		return err
	})
}

// runFlags must be the same for every command of one run.
func runFlags(f *flag.FlagSet) *record.Run {
	r := fleetFlags(f)
	r.Start = time.Now()
	f.Func("start", "when the run starts, in Unix `seconds` (default now)", func(text string) error {
		seconds, err := strconv.ParseInt(text, 10, 64)
		r.Start = time.Unix(seconds, 0)
		return err
	})
	f.DurationVar(&r.Duration, "duration", 15*time.Minute, "how long it lasts")
	f.DurationVar(&r.Rollout, "rollout", 0, "how long after the start a new plan begins to roll out (default never)")
	f.DurationVar(&r.Restart, "restart", 0, "how long after the start one collector in 40 is killed and restarted (default never)")
	f.DurationVar(&r.Cutoff, "cutoff", 0, "how long after the start a depot is cut off (default never)")
	f.DurationVar(&r.CutoffFor, "cutoff-for", 150*time.Second, "for how long")
	f.DurationVar(&r.Incident, "incident", 0, "how long after the start a region goes dark, and a rush of viewers follows (default never)")
	return r
}

func serversFlag(f *flag.FlagSet) *api.Cluster {
	servers := &api.Cluster{"http://127.0.0.1:9090"}
	f.Func("servers", "the servers' `URLs`, separated by commas (default http://127.0.0.1:9090)", func(text string) error {
		*servers = strings.Split(text, ",")
		return nil
	})
	return servers
}

func gatewaysFlag(f *flag.FlagSet, use string) func() []string {
	urls := f.String("gateways", "", "the `URLs` of gateways, separated by commas, "+use)
	return func() []string { return strings.FieldsFunc(*urls, func(r rune) bool { return r == ',' }) }
}

func shareFlag(f *flag.FlagSet) *world.Share {
	share := new(world.All)
	f.Var(share, "share", "this machine's `index/count` among those that run this command")
	return share
}

func outFlag(f *flag.FlagSet) *string {
	return f.String("out", ".", "the `folder` for this command's part of the record")
}
