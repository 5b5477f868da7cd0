package stage

import (
	"context"
	"errors"
	"slices"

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
	if l.cut() {
		return nil, err
	}
	s := l.stage
	defer s.noteCrash()
	verdicts, err = l.cluster.Send(ctx, encoded)
	for i, v := range verdicts {
		var b batch.Batch
		judged := v.Outcome == batch.Saved || v.Outcome == batch.Invalid
		if !judged || b.Decode(slices.Clone(encoded[i])) != nil { // A probe is no batch.
			continue
		}
		d := world.Delivery{Now: s.due(), Sender: l.sender}
		for _, m := range l.messages {
			if slices.Contains(b.Samples.Times, s.millis(m.T)) {
				d.Samples = append(d.Samples, m.Sample)
			}
		}
		if v.Outcome == batch.Invalid || v.Refused > 0 {
			d.Refusal = v.Detail
		}
		if len(d.Samples) > 0 || d.Refusal != "" {
			s.delivered(d)
		}
	}
	return verdicts, err
}
