package main

import (
	"errors"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/collector"
	"vouch/internal/collector/receive"
	"vouch/internal/sched/memory"
	"vouch/internal/server/web"
)

func collectorCommand() *cobra.Command {
	cfg := collector.Config{Release: releaseName()}
	var spoolMiB int64
	var logs *logging
	cmd := &cobra.Command{
		Use: "collector", GroupID: "run", Args: arguments(0, 0),
		Short: "Scrape targets, take pushes, or both",
		Long: `A collector scrapes the targets of a Prometheus configuration and summarizes them for the plan.
With --listen it is a gateway, which takes remote write at /api/v1/write and OTLP at /v1/metrics.`,
		Example: `  vouch collector --servers https://10.0.0.1:9090 --credentials certs/hosts/host-17 --config prometheus.yml --dir /var/lib/vouch
  vouch collector --servers https://10.0.0.1:9090 --credentials certs/gateways/edge --listen :9190
  vouch collector --listen 127.0.0.1:9190`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if spoolMiB < 1 || spoolMiB > math.MaxInt64>>20 {
				return errors.New("--spool-mib must be at least 1, and fit a disk")
			}
			cfg.Logger = logs.logger(cmd)
			cfg.SpoolLimit = spoolMiB << 20
			cfg.Reload = hangups()
			cfg.Pages = web.Routes()
			if cfg.ConfigFile == "" {
				go memory.SpaceCollections(cmd.Context()) // It ends with the process.
			} else { // A host's collector must stay small.
				go memory.ShedCode(cmd.Context())
			}
			return collector.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&cfg.Servers, "servers", []string{defaultServer}, "`URLs` of some servers; the rest are learned")
	f.StringVar(&cfg.Listen, "listen", "", "`host:port` on which to take pushes, and queries for the servers")
	// This lets OpenTelemetry's senders keep their usual protocol. Its speed was not measured. It is off because an OpenTelemetry Collector on
	// the same host may have the usual port. Turn it on where senders use gRPC: journal/decisions/ingest/what-people-have.md.
	f.StringVar(&cfg.OTLPGRPC, "otlp-grpc", "", "with --listen: `host:port` on which to take OTLP over gRPC too, usually port 4317")
	// This lets a collector that takes no pushes be scraped and probed. Nothing was measured. It is off so that a host opens no port unasked.
	// Turn it on where something watches collectors, as Kubernetes does: journal/decisions/access/access.md.
	f.StringVar(&cfg.Status, "status", "", "`host:port` for metrics, health, targets and reloading alone; --listen serves them too")
	f.StringSliceVar((*[]string)(&cfg.ReplicaLabels), "replica-label", receive.DefaultReplicaLabels, "`labels` that tell apart senders of the same series, which are then counted once; the same on every gateway")
	// This spares queries a join with target_info. Nothing was measured. It is off, as in Prometheus, because a series is replaced whenever
	// such an attribute changes. Turn it on for attributes that dashboards group by: journal/decisions/completeness/sources.md.
	f.StringSliceVar(&cfg.Promoted, "otlp-promote", nil, "`attributes` of an OTLP resource that become labels of its series; the same on every gateway")
	// With the fallback, two hosts' counters had their true rate of 2, and without it 6,008. It is off in older clusters because it gives
	// their series a new label. Turn it on there once dashboards and rules allow for that: journal/decisions/ingest/real-senders.md.
	f.StringSliceVar(&cfg.InstanceFrom, "otlp-instance-from", nil, "`attributes` that give the instance of an OTLP resource without service.instance.id; the same on every gateway (default: "+
		strings.Join(receive.DefaultInstanceFrom, ",")+", but none in a cluster that was founded before 0.4)")
	// This gives scripts one URL for deletions too. Nothing was measured. It is off because any viewer of Grafana can post to its data
	// source's URL. Turn it on for a gateway that is no data source: journal/decisions/ingest/real-senders.md.
	f.BoolVar(&cfg.AllowChanges, "allow-changes", false, "without --credentials: pass on changes of rules, the plan, teams and drops, and retirements")
	f.BoolVar(&cfg.AllowDeletion, "allow-deletion", false, "without --credentials: pass on all changes, also those that delete series, remove servers or recover")
	f.StringVar(&cfg.ConfigFile, "config", "", "`file` with scrape_configs, as in prometheus.yml; SIGHUP reloads it")
	f.StringToStringVar(&cfg.ConfigVars, "config-var", nil, "`name=value` to put in place of each ${name} in --config")
	// With a folder, scrapes outlive a restart during an outage, and series that go meanwhile get their stale markers. How many that saves was
	// not measured. It is off because no folder suits every host. Give one to every collector, and to a gateway for its receipt:
	// journal/decisions/ingest/collector-streams.md.
	f.StringVar(&cfg.Dir, "dir", "", "`folder` in which scraped samples wait while the cluster is away, and each target's series are kept")
	f.Int64Var(&spoolMiB, "spool-mib", collector.DefaultSpoolLimit>>20, "the most that may wait in --dir")
	// A host that signs off is at once no longer named or paged for, where it would be for a day. Nothing was measured. It is off because
	// a host that is rebooted and never comes back must page. Turn it on where every stop is for good, as on a machine that is made for
	// one job: journal/limits/a-newcomer-hides-a-death.md.
	f.BoolVar(&cfg.SignOff, "sign-off", false, "on stopping, retire what it scrapes, as on a host that is not coming back")
	// With this, a collector whose folder goes with its pod loses nothing to an outage that ends in time. It is off because a folder that lasts
	// keeps the samples anyway, and a host should shut down quickly. Turn it on where --dir is an emptyDir, as the chart does: journal/decisions/replication/zones.md.
	f.DurationVar(&cfg.Linger, "linger", 0, "when told to stop, go on for up to this `duration` while samples wait in --dir; for a folder that will be deleted")
	portFlags(f, &cfg.Port)
	logs = newLogging(cmd)
	return cmd
}
