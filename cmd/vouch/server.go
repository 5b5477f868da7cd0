package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"vouch/internal/server"
)

const restoreUsage = "`folder` or s3:// URL of a backup with which a new cluster begins; for all its servers, until it is ready"

func serverCommand() *cobra.Command {
	cfg := server.Config{Release: releaseName(), Tuning: server.Defaults()}
	var members, join []string
	var advertise, node string
	tuning := tuningFlags(&cfg.Tuning)
	var cores int
	var logs *logging
	cmd := &cobra.Command{
		Use: "server --dir DIR", GroupID: "run", Args: arguments(0, 0),
		Short: "Run one server: its part of the log, its store and the query API",
		Long: `A server answers queries and takes collectors' batches on one HTTP port. With --members it also
replicates the log, on the port 200 above that one. It listens beyond loopback only with
--credentials or --open. Give all servers the same flags but for --name, --zone, --dir, --listen and --credentials.
Several servers on empty folders wait until vouch init has them found a cluster.
A server that joins a running cluster takes the other flags from it, and then its share of the shards.`,
		Example: `  vouch server --dir /var/lib/vouch
  vouch server --dir /var/lib/vouch --name a --credentials certs/servers/a --members a=10.0.0.1:9090,b=10.0.0.2:9090,c=10.0.0.3:9090
  vouch server --dir /var/lib/vouch --name d --credentials certs/servers/d --listen 10.0.0.4:9090 --join 10.0.0.1:9090`,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			for _, text := range members {
				m, err := server.ParseMember(text)
				if err != nil {
					return err
				}
				cfg.Members = append(cfg.Members, m)
			}
			cfg.Reload = hangups() // Joining can take a minute, in which a reload must not end the process.
			cfg.Own, cfg.Flags = given(tuning), given(tuning)
			if node != "" {
				if cfg.Zone, err = cfg.ZoneOfNode(cmd.Context(), node, logs.logger(cmd)); err != nil {
					return err
				}
			}
			if len(join) > 0 {
				if cfg, err = joinCluster(cmd, cfg, join, cmp.Or(advertise, cfg.Listen), logs.logger(cmd)); err != nil {
					return err
				}
			}
			if cores > 0 && cores < runtime.GOMAXPROCS(0) {
				if cfg.Exact.Slots == 0 { // The exact path keeps its quarter of the machine, up to half of the share.
					cfg.Exact.Slots = max(2, min(runtime.GOMAXPROCS(0)/4, cores/2))
					cfg.Exact.IdleSlots = cores - 1
				}
				runtime.GOMAXPROCS(cores)
			}
			return server.Run(cmd.Context(), cfg, logs.logger(cmd))
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&cfg.Dir, "dir", "", "`folder` for this server's data (required)")
	f.StringVar(&cfg.Name, "name", "server-0", "this server's `name` among the members")
	// With zones, a cluster outlives the loss of a whole one: in a test at a tenth of the fleet, no dashboard failed. It is off because a server
	// cannot find out its zone. Give this or the next wherever servers are in three or more: journal/decisions/replication/zones.md.
	f.StringVar(&cfg.Zone, "zone", "", "the `name` of this server's availability zone, or of whatever else fails as one. With three or more, no shard has two replicas in one (default: the zone that it last had)")
	f.StringVar(&node, "zone-of-node", "", "take --zone from the label topology.kubernetes.io/zone of the Kubernetes node of this `name`")
	f.StringSliceVar(&members, "members", nil, "every founding server, as `name=host:port`; none for a single server with one replica. With --join: only servers whose address has changed")
	f.StringSliceVar(&join, "join", nil, "`host:port` of one or more servers of a running cluster, to become a member of it")
	f.StringVar(&advertise, "advertise", "", "with --join: the `host:port` at which the others reach this server (default: --listen)")
	f.StringVar(&cfg.Listen, "listen", "", "`host:port` to listen on (default: this member's, or 127.0.0.1:9090)")
	portFlags(f, &cfg.Port)
	// This keeps a server from planning its work for cores that its neighbours use. No gain was measured for the flag. It is off because most
	// servers have their machine or their control group to themselves. Set it where they do not: journal/decisions/queries/bursts.md.
	f.IntVar(&cores, "cores", 0, "the cores to plan its work for, on a machine that is shared; during long queries it runs twice as many threads (default: all)")
	f.StringVar(&cfg.Restore, "restore", "", restoreUsage)
	// With this, any two servers of three go on after a reboot, where they would wait for the third or for an operator. The time that
	// saves was not measured. It is off because a volume that was rolled back could then vote acknowledged samples away. Turn it on
	// if nobody and nothing ever restores the volumes from snapshots: journal/decisions/replication/old-snapshots.md.
	f.BoolVar(&cfg.TrustVolume, "trust-volume", false, "promise that the volume of --dir is never rolled back to a snapshot, so that after a reboot this server votes without first hearing from all the other owners of its logs")
	// This recovers from lost disks with no operator's command. The time that saves was not measured. It is off because it gives up
	// data without showing anybody what. Turn it on for one start, from a script or for a single server with a damaged log, and
	// then take it out: journal/decisions/replication/raft.md, under Recovery.
	f.BoolVar(&cfg.ForceJoin, "force-join", false, "give up what this server has lost, as vouch recover would, once the other owners of its logs are all running and those that lost theirs have this flag too")
	// This proves that a test of power cuts can see a loss: in one run of 50 s the check of saved samples then failed 567 times. What it
	// gains in speed was not measured. It is off because it loses acknowledged data. Turn it on only in such a test: journal/checks/real-machines.md.
	f.BoolVar(&cfg.UnsafeNoSync, "unsafe-no-sync", false, "acknowledge without syncing, which loses data; the control of power-loss tests")
	f.MarkHidden("unsafe-no-sync")
	logs = newLogging(cmd)
	cmd.MarkFlagRequired("dir")
	cmd.MarkFlagsMutuallyExclusive("restore", "join")
	cmd.MarkFlagsMutuallyExclusive("zone", "zone-of-node")
	f.AddFlagSet(tuning)
	return cmd
}

// joinCluster makes the server a member, and gives it the cluster's value of each flag that it was not given itself.
func joinCluster(cmd *cobra.Command, cfg server.Config, through []string, address string, log *slog.Logger) (server.Config, error) {
	if !cmd.Flags().Changed("name") || address == "" {
		return cfg, errors.New("--join needs a --name that is new to the cluster, and a --listen address")
	}
	others := slices.DeleteFunc(cfg.Members, func(m server.Member) bool { return m.Name == cfg.Name })
	cfg.Members = append(others, server.Member{Name: cfg.Name, Addr: address})
	return server.Join(cmd.Context(), cfg, through, func(flags []string) (server.Config, error) { return inherit(cfg, flags) }, log)
}

// inherit returns a server's configuration with the cluster's flags beneath its own.
func inherit(own server.Config, flags []string) (server.Config, error) {
	cfg := own
	cfg.Tuning = server.Defaults()
	tuning := tuningFlags(&cfg.Tuning)
	for i, flag := range slices.Concat(own.Own, flags) {
		name, value, _ := strings.Cut(flag, "=")
		if name == "rules" { // They reach it through the log. The cluster's files are on another machine.
			continue
		}
		if i < len(own.Own) || !tuning.Changed(name) {
			if err := tuning.Set(name, value); err != nil {
				return cfg, fmt.Errorf("cannot take the cluster's --%s: %w", flag, err)
			}
		}
	}
	cfg.Alerting.Files, cfg.Flags = own.Alerting.Files, given(tuning)
	return cfg, nil
}

// given lists the flags that were set, as name=value.
func given(f *pflag.FlagSet) (flags []string) {
	f.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			flags = append(flags, flag.Name+"="+flag.Value.String())
		}
	})
	return flags
}

// tuningFlags are those that `server` takes, and that `up` passes on. t holds their defaults.
func tuningFlags(t *server.Tuning) *pflag.FlagSet {
	f := pflag.NewFlagSet("tuning", pflag.ContinueOnError)
	f.SortFlags = false
	f.IntVar(&t.Shards, "shards", t.Shards, "shards of the log and the store; once there is data, only a --restore can multiply them")
	f.StringVar(&t.ProducerLabel, "producer-label", t.ProducerLabel, "the `label` that names a producer; fixed once there is data")
	f.Var(&t.Memory, "memory", "the most memory for one server, such as 4GiB; its caches and budgets follow (default: nine tenths of its control group's, or of the machine's)")
	durationVar(f, &t.Retention, "retention", "how long raw samples are kept; 0 for ever. A cluster keeps a longer one that it has had, until every founder is given this flag")
	durationVar(f, &t.ReplaceAfter, "replace-after", "how long a server may be away before others take its shards, if they have room; 0 for ever. A whole zone is always waited for")
	f.Int64Var(&t.ScrubRate, "scrub-rate", t.ScrubRate, "the most bytes a second that a server reads to check its stored samples for damage")
	// A limit keeps raw samples from filling the disk. No gain was measured. It is off because it deletes samples that are within
	// --retention, which only an operator may ask for. Set it if the disk may not hold that much: journal/bugs/fixed/storage/full-disks-not-freed.md.
	f.Int64Var(&t.RetentionBytes, "retention-bytes", 0, "the most disk for one replica of all raw samples, in equal parts for the shards; 0 for no limit")

	// In a bucket, a sample takes a third of the room that it does on three disks. It is off because it needs a bucket, which then has the only
	// copy of those days. Turn it on to keep more than a few months: journal/decisions/storage/bucket.md.
	f.StringVar(&t.ObjectStore.Location, "object-store", "", "s3://BUCKET/PATH, or a `folder` that all servers share, to which old days move; give --retention too")
	durationVar(f, &t.ObjectStore.Local, "local-retention", "with --object-store: how long after its end a day stays on the servers' disks")
	durationVar(f, &t.ObjectStore.Grace, "object-store-grace", "how long an object stays once no shard lists it, and so for how long a backup surely restores all moved days")
	// This halves what pairs take of the bucket. It is off because those samples were acknowledged, and selectors on __sender__ show them.
	// Turn it on if nobody looks at a standby's old samples: journal/decisions/storage/bucket.md.
	f.BoolVar(&t.ObjectStore.WithoutStandby, "object-store-skip-standby", false, "leave out of the bucket, for good, a pair's scrapes whose turn the other replica has")
	durationVar(f, &t.Limits.Overdue, "overdue", "how late a producer may be before it is absent")
	durationVar(f, &t.Limits.Down, "down-after", "the silence after which a producer no longer counts against coverage")
	durationVar(f, &t.Limits.Retire, "retire-after", "the silence after which a producer is no longer named")
	durationVar(f, &t.Limits.Late, "max-late", "the age of the oldest pushed sample that is taken; a collector's spool may be older")
	durationVar(f, &t.Limits.Ahead, "max-ahead", "how far in the future a sample may be")
	f.IntVar(&t.Limits.MaxSeries, "max-series", t.Limits.MaxSeries, "the most series that one producer may have, not counting those that have ended")
	f.IntVar(&t.Limits.MaxLabelBytes, "max-label-bytes", t.Limits.MaxLabelBytes, "the most bytes in the labels of one producer's series, and of all the ports of one host")
	f.StringVar((*string)(&t.Limits.Members), "member-labels", string(t.Limits.Members), "the `labels`, between commas, that tell apart sources which share an instance. Each source is missed and counted by itself")
	f.StringVar((*string)(&t.Limits.Hosts), "host-labels", string(t.Limits.Hosts), "more such `labels`, for series that have no instance")
	// This keeps slow or short-lived jobs from being named as absent between their runs. Nothing was measured. It is off because a longer time
	// also delays their pages. Set it for jobs that push seldom: journal/decisions/testing/produced.md.
	f.StringVar(&t.Limits.ByLabel, "absence-for", "", "other times for the producers that a selector matches, as in '{job=\"batch\"} overdue=2m down-after=1h retire-after=2h'. Of several `settings`, between semicolons, the first that matches counts")

	durationVar(f, &t.Defaults.MaxStaleness, "max-staleness", "a query's max_staleness, unless it gives one")
	f.Float64Var(&t.Defaults.MaxError, "max-error", t.Defaults.MaxError, "a query's max_error, unless it gives one")
	// Below 1, a count of over 4,096 distinct values may be estimated: 2 million take 262 kB a step in place of 11 bytes each, and the
	// worst error seen was 0.49%. It is 1 because the bound then holds only with a probability. Lower it if such counts are too large
	// to plan and nobody is paged on them: journal/decisions/summaries/distinct-counts.md.
	f.Float64Var(&t.Defaults.MinConfidence, "min-confidence", t.Defaults.MinConfidence, "a query's min_confidence, unless it gives one")
	f.Float64Var(&t.Defaults.MinCoverage, "min-coverage", t.Defaults.MinCoverage, "a query's min_coverage, unless it gives one")
	durationVar(f, &t.QueryTimeout, "query-timeout", "the longest that a query may take")
	durationVar(f, &t.SlowQuery, "slow-query", "log the queries that take this long; 0s for none")
	// A barrier makes an answer safe whatever the clocks do, and with a server killed the p99 of acks was 961 ms in place of 1,631.
	// It is off because the dashboards' p99 went from 15 ms to 109, and from 26 to 1,141 with that server killed, at 5.4 cores in place
	// of 3.6 (one run each). Turn it on if the servers' clocks cannot be trusted to run at the same rate: journal/decisions/replication/leases.md.
	f.BoolVar(&t.BarrierReads, "barrier-reads", false, "confirm each query through the log, in place of holding a lease")

	alertingFlags(f, &t.Alerting)

	f.IntVar(&t.Exact.Slots, "exact-slots", 0, "exact queries that run at once (default: a quarter of the cores, and more while cores are idle)")
	f.Int64Var(&t.Exact.Samples, "exact-samples", 0, "samples that they may read between them (default: by the slots)")
	f.IntVar(&t.Exact.Queue, "exact-queue", 0, "exact queries of each kind that may wait (default 1024)")
	durationVar(f, &t.Exact.Wait, "exact-wait", "how long they may wait; 0 means 10s")

	durationVar(f, &t.LearnAfter, "learn-after", "how long a query keeps coming before it joins the plan; it has summaries meanwhile too")
	b := &t.PlanBudget
	f.IntVar(&b.ProducerSeries, "plan-producer-series", b.ProducerSeries, "series that a planned query may read from one producer; beyond any --plan limit it is answered exactly")
	f.Int64Var(&b.ProducerSamples, "plan-producer-samples", b.ProducerSamples, "samples that it may read from one producer at each step")
	f.IntVar(&b.CollectorSeries, "plan-collector-series", b.CollectorSeries, "series that a collector summarizes for the whole plan; servers do the rest")
	f.Int64Var(&b.ViewBytes, "plan-view-bytes", b.ViewBytes, "memory for one query's summaries in one shard")
	f.Int64Var(&b.ShardBytes, "plan-shard-bytes", b.ShardBytes, "memory for all summaries in one shard, if --memory allows as much")
	return f
}
