package stage

import (
	"context"
	"errors"
	"slices"
	"time"

	"vouch/internal/wire/batch"
	"vouch/tools/worlds/world"
)

// A line joins the cluster to a sender that makes its own batches, and records which scrapes they carry.
type line struct {
	*cluster
	sender   int
	messages []world.Message
}

func (s *stage) newLine(sender int) *line { return &line{s.cluster, sender, s.Messages(sender)} }

func (l *line) cut() bool {
	s, sender := l.stage, l.stage.Senders[l.sender]
	return sender.Kind == world.Collector && s.Begin() <= s.now() && s.now() < s.Begin()+sender.Lag
}

func (l *line) Send(ctx context.Context, encoded [][]byte) (verdicts []batch.Verdict, err error) {
	err = errors.New("the cluster is out of reach")
	s := l.stage
	if sender := s.Senders[l.sender]; l.cut() && sender.Hangs == 1 {
		time.Sleep(time.Until(time.UnixMilli(s.millis(s.Begin() + sender.Lag))))
	}
	if l.cut() {
		return nil, err
	}
	defer s.noteCrash()
	for _, e := range encoded {
		samples := l.samplesIn(e)
		l.mu.Lock()
		s.beforeRequest(l.sender, samples)
		l.mu.Unlock()
	}
	verdicts, err = l.cluster.Send(ctx, encoded)
	for i, v := range verdicts {
		if v.Outcome != batch.Saved && v.Outcome != batch.Invalid {
			continue
		}
		d := world.Delivery{Now: s.due(), Sender: l.sender, Samples: l.samplesIn(encoded[i])}
		if v.Outcome == batch.Invalid || v.Refused > 0 {
			d.Refusal = v.Detail
		}
		if len(d.Samples) > 0 || d.Refusal != "" {
			s.delivered(d)
		}
	}
	return verdicts, err
}

// samplesIn returns those of the scrapes that a batch carries.
func (l *line) samplesIn(encoded []byte) (samples []world.Sample) {
	var b batch.Batch
	if b.Decode(slices.Clone(encoded)) != nil { // A probe is no batch.
		return nil
	}
	for _, m := range l.messages {
		if slices.Contains(b.Samples.Times, l.stage.millis(m.T)) {
			samples = append(samples, m.Sample)
		}
	}
	return samples
}
