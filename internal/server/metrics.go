package server

import (
	"context"
	"io/fs"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/sched/memory"
	"vouch/internal/sched/ration"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/format"
)

// rolloutWait keeps a scrape short on a server that cannot read its shards, which is when it is most wanted.
const rolloutWait = 100 * time.Millisecond

// gauges reads the server's state at each scrape, so it costs nothing in between.
type gauges struct{ *server }

// Describe says nothing, since what there is to show depends on the server's state and on its shards.
func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	r := reading(out)
	r.gauge("vouch_ready", "1 while this server answers queries itself.", bit(g.Ready()))
	for _, p := range g.members.others() {
		r.gauge("vouch_peer_reachable", "1 if this server's last probe of another was answered.", bit(!p.isUnreachable()), "peer", p.Name)
	}
	r.gauge("vouch_format", "The format that the cluster is in.", float64(g.formats.inUse.Format()))
	r.gauge("vouch_upgrade_pending", "1 while this server knows a newer format, and the upgrade has not been finalized.", bit(g.formats.inUse.Format() < format.Current))
	r.gauge("vouch_memory_limit_bytes", "This server's --memory.", float64(g.cfg.Memory))
	r.gauge("vouch_memory_kept_bytes", "What its series, summaries and caches take.", float64(g.memory.Kept()))
	r.gauge("vouch_memory_live_bytes", "Its whole heap, as the last garbage collection found it.", float64(memory.Live()))
	for kind, bytes := range g.account().ByKind() {
		r.gauge("vouch_memory_charged_bytes", "What it keeps or builds for clients, by its own count.", float64(bytes), "kind", kind)
	}
	r.gauge("vouch_memory_pressure", "1 while ended series are forgotten early to save memory, and 2 while new ones are refused.", float64(g.pressure()))
	r.disk(g.cfg.Dir)
	r.uses(g.lastLimits().uses)
	for _, t := range g.lastLimits().refusals {
		r.counter("vouch_team_refused_samples_total", "A team's part of vouch_shard_refused_samples_total.", t.Samples, "team", "shard", t.Team, strconv.Itoa(t.Shard))
	}
	r.clock(g.clock)
	if b := g.Backend(); b != nil {
		r.shards(b)
		r.members(b)
		r.plan(b)
		r.exact(b)
		r.rations(b.Engine.Rations())
		r.bucket(b.Store.BucketStatus())
	}
}

type reading chan<- prometheus.Metric

// add takes the names of some labels, and then their values.
func (r reading) add(kind prometheus.ValueType, name, help string, v float64, label []string) {
	half := len(label) / 2
	r <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, label[:half], nil), kind, v, label[half:]...)
}

func (r reading) gauge(name, help string, v float64, label ...string) {
	r.add(prometheus.GaugeValue, name, help, v, label)
}

func (r reading) counter(name, help string, v uint64, label ...string) {
	r.add(prometheus.CounterValue, name, help, float64(v), label)
}

func (r reading) shards(b *dispatch.Backend) {
	status := b.Store.Status()
	log := b.Log.Status()
	r.gauge("vouch_log_connected_members", "Servers that this one's log is connected to, itself included.", float64(log.Connected))
	for _, s := range log.Streams {
		r.gauge("vouch_log_leading", "1 if this server leads the stream.", bit(s.Leading), "stream", s.Name)
		r.gauge("vouch_log_bytes", "This server's copy of the stream, which is trimmed behind checkpoints.", float64(s.Bytes), "stream", s.Name)
	}
	for i, s := range status.Shards { // The shards' streams come first.
		shard := []string{"shard", strconv.Itoa(s.Shard)}
		r.gauge("vouch_shard_current", "1 while this server's copy or mirror of the shard holds a lease.", bit(s.State == apiv1.ShardServing || s.State == apiv1.ShardMirrored), shard...)
		r.gauge("vouch_shard_mirrored", "1 if this server has no replica of the shard, and reads it from others.", bit(!s.Replica), shard...)
		r.gauge("vouch_shard_lag_records", "Committed records that the replica or mirror has yet to show. A mirror is sent them in bundles.",
			float64(max(log.Streams[i].Committed, s.Position)-s.Position), shard...)
		if s.Replica {
			r.replica(s, shard)
		}
	}
	for outcome, n := range b.Store.Verdicts() {
		r.counter("vouch_batches_total", "Batches that collectors sent to this server, by verdict. saved is an acknowledgement.", n, "outcome", outcome)
	}
}

func (r reading) members(b *dispatch.Backend) {
	in := b.Log.Placement()
	health := b.Log.Health(b.Keepers)
	for _, m := range in.Members {
		r.gauge("vouch_server_slow", "1 while a server is much slower than the others, and has handed over what it leads.", bit(m.Slow != ""), "server", m.Name)
	}
	for _, zone := range in.Zones() {
		r.gauge("vouch_zone_safe_to_lose", "1 if the cluster would go on without the zone.", bit(in.ZoneRisk(zone, health) == ""), "server_zone", zone)
	}
}

func (r reading) replica(s apiv1.ShardStatus, shard []string) {
	r.counter("vouch_shard_samples_total", "Samples that this replica has acknowledged, replays included. Every copy counts them.", s.Samples, shard...)
	r.counter("vouch_shard_refused_samples_total", "Samples that it will never take: too old, too new, in conflict or over a limit.", s.Refused, shard...)
	for _, c := range []struct {
		name, help string
		n          uint64
	}{
		{"partials_taken", "Collectors' partials that went into summaries.", s.Summaries.Accepted},
		{"partials_rejected", "Collectors' partials that were not from exactly the saved samples.", s.Summaries.Rejected},
		{"partials_repaired", "Times that this replica computed one view for one producer from raw samples.", s.Summaries.Evaluated},
		{"producers_tried", "Times that a view's selectors were tried on a producer's series.", s.Summaries.Tried},
		{"producers_matched", "Those in which they selected some. With under a tenth, the index does not suit the selectors.", s.Summaries.Fed},
		{"summary_repairs", "Runs of steps in which only the producers with late samples were computed again.", s.Summaries.Repairs},
		{"summary_rebuilds", "Runs for which that was tried, and all producers had to be computed.", s.Summaries.Rebuilds},
		{"summary_mends", "Times that a read computed one view for one producer, since its late samples had yet to be repaired.", s.Summaries.Mended},
		{"summary_computing_reads", "Reads for which this replica built steps of a query that the plan lacks.", s.Summaries.OnDemand},
		{"summary_copied_steps", "Steps of one view that were taken from another replica.", s.Summaries.Copied},
		{"summary_loaded_steps", "Steps of one view that were taken from disk at the start.", s.Summaries.Loaded},
	} {
		r.counter("vouch_shard_"+c.name+"_total", c.help, c.n, shard...)
	}
	r.gauge("vouch_shard_series", "Series whose labels are in memory. Those that ended days ago may be on disk instead.", float64(s.Series), shard...)
	r.counter("vouch_shard_scrubbed_bytes_total", "Stored samples that were read back from the disk and checked.", s.Scrubbed, shard...)
	r.counter("vouch_shard_repaired_segments_total", "Damaged files that were written anew.", s.Repaired, shard...)
	r.gauge("vouch_shard_damaged_segments", "Damaged files that wait for another replica's help.", float64(s.Damaged), shard...)
	r.gauge("vouch_shard_lost_spans", "Spans of single series that are damaged on every replica. Queries that need them are refused.", float64(s.Lost), shard...)
	r.gauge("vouch_shard_queued_bytes", "Batches that wait for the log.", float64(s.QueuedBytes), shard...)
	r.gauge("vouch_shard_unsaved_records", "Records since the last checkpoint, which a restart replays.", float64(max(s.Position, s.Checkpoint)-s.Checkpoint), shard...)
	r.gauge("vouch_shard_retention_horizon_seconds", "The time before which samples may have been dropped, or 0.", float64(s.Horizon)/1000, shard...)
}

func (r reading) plan(b *dispatch.Backend) {
	ctx, cancel := context.WithTimeout(context.Background(), rolloutWait)
	defer cancel()
	rollout, err := b.Engine.Rollout(ctx)
	r.gauge("vouch_plan_version", "The newest plan.", float64(b.Control.Plan().Version))
	r.gauge("vouch_plan_views", "Views in the newest plan.", float64(rollout.Views))
	r.gauge("vouch_plan_left_out_queries", "Queries that this server leaves out of its plan, as they do not fit its memory.", float64(b.Control.LeftOut()))
	if err != nil {
		return
	}
	r.gauge("vouch_plan_active_version", "The plan that every shard keeps.", float64(rollout.Active))
	r.gauge("vouch_plan_backfilling", "1 until summaries cover every planned range.", bit(rollout.Backfilling))
	r.gauge("vouch_plan_collectors_behind", "Live collectors on an older plan, whose work the servers do.", float64(rollout.CollectorsBehind))
	r.gauge("vouch_plan_shed_views", "Views that some shard has no time to keep up to date, and computes only when they are read.", float64(rollout.Shed))
	r.gauge("vouch_plan_memory_bytes", "One copy of all shards' summaries.", float64(rollout.Bytes))
}

func (r reading) exact(b *dispatch.Backend) {
	u := b.Engine.ExactUsage()
	r.gauge("vouch_exact_running", "Exact queries that are running.", float64(u.Running))
	r.gauge("vouch_exact_slots", "Exact queries that may run at once.", float64(u.Slots))
	r.gauge("vouch_exact_waiting", "Exact queries that wait for a slot.", float64(u.Waiting))
	r.gauge("vouch_exact_samples", "Samples that the costly ones are expected to read.", float64(u.Samples))
	r.gauge("vouch_exact_sample_limit", "Samples that they may read between them.", float64(u.SampleLimit))
}

func (r reading) rations(of *ration.Rations) {
	for line, name := range map[ration.Line]string{ration.People: "people", ration.LateRules: "late_rules", ration.Rounds: "repairs"} {
		r.gauge("vouch_core_share", "The part of the cores that some work may use. It is under 1 while that gives way to a backlog.", of.Share(line), "work", name)
	}
}

func (r reading) disk(dir string) {
	for _, folder := range []string{"store", "log"} {
		r.gauge("vouch_disk_used_bytes", "Files under --dir: raw samples in store, and the log.", float64(sizeOf(filepath.Join(dir, folder))), "folder", folder)
	}
	if volume := diskOf(dir); volume.Blocks > 0 {
		r.gauge("vouch_disk_free_bytes", "Room that is left on the file system of --dir.", float64(volume.Bavail)*float64(volume.Bsize))
		r.gauge("vouch_disk_size_bytes", "The size of that file system.", float64(volume.Blocks)*float64(volume.Bsize))
	}
}

func (r reading) uses(all []apiv1.ResourceUse) {
	for _, u := range all {
		resource := string(u.Resource)
		if u.Team == "" {
			r.gauge("vouch_server_usage", "This server's memory for series and its disk, in bytes, and its busy cores.", u.Used, "limit", resource)
			r.gauge("vouch_server_limit", "What vouch_server_usage may reach.", u.Limit, "limit", resource)
			continue
		}
		if u.Resource == apiv1.TeamSeries {
			r.gauge("vouch_team_series", "A team's series that have not ended. Every server counts them all.", u.Used, "team", u.Team)
		}
		r.gauge("vouch_team_usage", "What a team uses of each limit, as this server sees it.", u.Used, "team", "limit", u.Team, resource)
		if u.Limit > 0 {
			r.gauge("vouch_team_limit", "What vouch_team_usage may reach, if there is a limit.", u.Limit, "team", "limit", u.Team, resource)
		}
	}
}

// sizeOf passes over files that vanish meanwhile.
func sizeOf(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}

func bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
