package server

import (
	"cmp"
	"context"
	"strings"
	"syscall"
	"time"

	"vouch/internal/ruler/alert"
	"vouch/internal/sched/pause"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/server/headroom"
	"vouch/internal/wire/apiv1"
)

// limits is what a server has last found of its own limits and its teams'.
type limits struct {
	uses     []apiv1.ResourceUse
	refusals []apiv1.TeamRefusals
	disk     apiv1.Level
	troubles []headroom.Trouble
	bucket   bucketTrouble
}

// watchLimits runs from before the log is open, since a full disk may keep that from happening.
func (s *server) watchLimits(ctx context.Context) {
	var load headroom.Load
	var streaks headroom.Streaks
	began := time.Now()
	for running := true; running; running = pause.For(ctx, checkEvery) {
		b := s.Backend()
		disk := headroom.Disk(s.cfg.Name, s.volume(b))
		uses := []apiv1.ResourceUse{
			headroom.Memory(s.cfg.Name, max(0, s.pressing()), s.cfg.Memory.SoftLimit(), s.cfg.Memory.HardLimit()),
			disk,
			headroom.Cores(s.cfg.Name, load.Busy(time.Since(began), processorTime()), s.cfg.cores),
		}
		var refusals []apiv1.TeamRefusals
		if b != nil && b.Control.Ready() {
			uses = append(uses, s.teamUses(b)...)
			for _, t := range b.Control.Policy().Teams() {
				refusals = append(refusals, b.Store.RefusedOf(t.Name, t.Selector)...)
			}
		}
		s.limits.Store(&limits{uses, refusals, disk.Level, streaks.Lasting(uses, s.clock.Now()), s.checkBucket(b)})
	}
}

// volume has no size if it cannot be measured. The backend may be nil.
func (s *server) volume(b *dispatch.Backend) headroom.Volume {
	disk := diskOf(s.cfg.Dir)
	v := headroom.Volume{
		Size: int64(disk.Blocks) * int64(disk.Bsize), Free: int64(disk.Bavail) * int64(disk.Bsize),
		NoInodes: disk.Files > 0 && disk.Ffree == 0, Stored: s.checkup.Load().stored,
	}
	if b != nil {
		v.WriteError = b.Log.WriteError()
	}
	return v
}

func diskOf(dir string) (disk syscall.Statfs_t) {
	_ = syscall.Statfs(dir, &disk) // The next write complains of the disk.
	return disk
}

func (s *server) teamUses(b *dispatch.Backend) (uses []apiv1.ResourceUse) {
	teams := b.Control.Policy().Teams()
	if len(teams) == 0 {
		return nil
	}
	rules := b.Ruler.RulesByTeam()
	declared := map[string]int{} // by a team's prefix
	for name, queries := range b.Control.Sets() {
		declared[name[:strings.Index(name, "/")+1]] += len(queries)
	}
	now := time.Now()
	for _, t := range teams {
		share := b.Teams.UseOf(t, now)
		uses = append(uses,
			headroom.Team(t.Name, apiv1.TeamSeries, float64(s.capacity.SeriesOf(t.Name)), t.MaxSeries),
			headroom.Team(t.Name, apiv1.TeamSamples, share.Pushed, t.MaxSamples),
			headroom.Team(t.Name, apiv1.TeamExact, share.Exact, t.MaxExact),
			headroom.Team(t.Name, apiv1.TeamQueries, float64(share.Queries), share.MostQueries),
			headroom.Team(t.Name, apiv1.TeamRules, float64(rules[t.Name]), t.MostRules()),
			headroom.Team(t.Name, apiv1.TeamDeclared, float64(declared[t.Prefix()]), t.MostRules()),
		)
		if share.Foreign > 0 {
			uses = append(uses, headroom.Foreign(t.Name, t.Selector, share.Foreign))
		}
	}
	return uses
}

// diskState is empty unless the disk explains why the server is not ready.
func (s *server) diskState() apiv1.State {
	switch s.lastLimits().disk {
	case apiv1.Full:
		return apiv1.DiskFull
	case apiv1.Failing:
		return apiv1.DiskFailing
	}
	return ""
}

var unmeasured limits

func (s *server) lastLimits() *limits { return cmp.Or(s.limits.Load(), &unmeasured) }

func (s *server) limitAlerts(externalURL string) (all []alert.Alert) {
	for _, t := range s.lastLimits().troubles {
		all = append(all, alert.NearLimit(s.cfg.Name, t.ResourceUse, t.Since.UnixMilli(), externalURL))
	}
	if t := s.lastLimits().bucket; t.warning != "" {
		all = append(all, alert.BucketFailing(s.cfg.Name, t.warning, t.damaged, t.since, externalURL))
	}
	return all
}
