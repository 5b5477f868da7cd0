package receive

import (
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/roster/scrapes"
	"vouch/internal/roster/via"
	"vouch/internal/wire/batch"
)

// A target whose samples carry a team's labels themselves has an up that lacks them, and which the team may not write.
// Only that tells the target's failures from endings. So it is not saved, but its outcomes go to the team's lanes.

const (
	// maxForeignTurns is for one piece. A Prometheus has fewer of one target in a request.
	maxForeignTurns = 4000
	// maxTurnAhead is in milliseconds.
	maxTurnAhead = 60_000
)

// noteForeignUp takes a series that is refused. Only an up and its count of samples matter.
func (p *push) noteForeignUp(g *piece, s *series, up labels.Labels, selector string, now int64) {
	metric := up.Get(model.MetricNameLabel)
	if metric != "up" && metric != scrapes.CountName {
		return
	}
	job := xxhash.Sum64String(fmt.Sprintf("%d %s\xff%s", g.replica, up.Get(model.JobLabel), g.producer))
	all, _ := up.HashWithoutLabels(nil)
	target := via.TeamsTarget(via.Team(selector), scrapes.UnsavedHash(job, all+job>>32))
	for i := s.from; i < s.to && len(g.turns) < maxForeignTurns; i++ {
		turn := batch.Turn{Target: target, At: p.samples.Times[i], Binds: true, Unsaved: true}
		v := p.samples.Floats[i]
		if metric == scrapes.CountName {
			if !(0 <= v && v <= math.MaxInt32) {
				continue
			}
			turn.Counts, turn.Samples = true, int32(v)
		} else if value.IsStaleNaN(v) {
			turn.Outcome = batch.ScrapeRemoved
		} else if v == 0 {
			turn.Outcome = batch.ScrapeFailed
		}
		if 0 < turn.At && turn.At <= now+maxTurnAhead {
			g.turns = append(g.turns, turn)
		}
	}
}

// addForeignTurns comes after the pieces, since turns begin no lane.
func (o *outgoing) addForeignTurns(p *push, pieces []piece) {
	for i := range pieces {
		if g := &pieces[i]; len(g.turns) > 0 && batch.CheckProducer(g.producer) == nil {
			o.add(p, &batch.Batch{Producer: g.producer, HAReplica: g.replica, Stream: g.stream, Turns: g.turns}, pending{})
		}
	}
}
