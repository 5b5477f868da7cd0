package stage

import (
	"net/http"
	"slices"

	"vouch/tools/worlds/world"
)

// Real senders have more than the series that the oracle follows. Nobody asks about these, and they must change no answer about those.

// withMixedPage adds to each sample of the first series a gauge that has peaks, and a counter that seldom moves.
func (s *stage) withMixedPage(samples []world.Sample) []world.Sample {
	all := slices.Clone(samples)
	for _, sample := range samples {
		if s.Mixed == 0 || !sample.Series.Exposed() || sample.Series.Index != 0 {
			continue
		}
		gauge, quiet := sample, sample
		gauge.Series.Metric, quiet.Series.Metric = "cached_bytes", "errors_total"
		if sample.V != world.Marker {
			quiet.V /= 400
		}
		if isPeak := s.Mixed <= sample.T && sample.T < s.Mixed+3; isPeak && sample.V != world.Marker {
			gauge.V += 400
		}
		all = append(all, gauge, quiet)
	}
	return all
}

// rules plays a sender's recording rule on the target's series, and its alert on the target's up, which is pending for one evaluation.
func (s *stage) rules(sender int, gateway http.Handler) player {
	by, turns := s.Senders[sender], s.Turns(sender)
	due := map[int][]world.Sample{}
	var had []world.Series
	for t, failures := 4*s.Rules+1+5*sender, 0; t <= s.End(); t += s.Rules {
		next, _ := slices.BinarySearchFunc(turns, t, func(turn world.Turn, t int) int { return turn.T - t })
		var has []world.Series
		switch act := turns[max(next-1, 0)].Act; {
		case act == world.Down:
			had = nil
		case act.Succeeds():
			has, failures = []world.Series{{Metric: "host:x:rate", Relabelled: act.Relabels()}}, 0
		case act.Scrapes():
			has, failures = []world.Series{{Metric: "ALERTS", Index: min(failures, 1), Relabelled: act.Relabels()}}, failures+1
		}
		arrival := t - by.Skew
		if t >= s.Begin() {
			arrival += by.Lag
		}
		for _, series := range slices.Concat(had, has) {
			sample := world.Sample{Series: series, T: t, V: 1}
			if !slices.Contains(has, series) {
				sample.V = world.Marker
			}
			if !slices.Contains(due[arrival], sample) {
				due[arrival] = append(due[arrival], sample)
			}
		}
		had = has
	}
	return func(now int) {
		if samples := due[now]; samples != nil {
			s.write(sender, gateway, samples, "")
		}
	}
}
