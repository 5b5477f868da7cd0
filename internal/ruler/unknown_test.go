package ruler

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
	"vouch/internal/query/control"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/format"
)

func TestThePlanAndTheAlertsStopAtWhatTheyDoNotKnow(t *testing.T) {
	stamped := func(stamp int, fields string) []byte {
		return statelog.Compress(fmt.Appendf(nil, `{"Format":%d%s}`, stamp, fields))
	}
	for name, unknown := range map[string][]byte{
		"a later format":      stamped(format.Current+1, ""),
		"a new kind":          stamped(format.Current, `,"Future":{}`),
		"a new flag in edits": stamped(format.Current, `,"Edit":{"Future":true}`),
		"another encoding":    []byte("nonsense"),
	} {
		for _, asSnapshot := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", as a snapshot: ", asSnapshot), func(t *testing.T) {
				log := openLog(t)
				for _, stream := range []string{control.Stream, Stream} {
					appendUnknown(t, log, stream, unknown, asSnapshot)
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				c := control.New(control.Config{Log: log, ProducerLabel: querytest.Label, OnPlan: func(*plan.Plan) {}, Logger: quiet})
				r := newRuler(t, log, c, "a")
				if err := c.Run(ctx); !errors.Is(err, format.ErrNewer) || c.Ready() {
					t.Errorf("the plan ends with %v", err)
				}
				if err := r.Run(ctx); !errors.Is(err, format.ErrNewer) || (r.Ledger().Position == 1) == asSnapshot {
					t.Errorf("the alerts end at %d with %v", r.Ledger().Position, err)
				}
			})
		}
	}
}

// appendUnknown puts it after a record from before format 8, whose unknown field is one that has been given up.
func appendUnknown(t *testing.T, log *shardlog.Log, stream string, unknown []byte, asSnapshot bool) {
	must(log.Append(t.Context(), stream, statelog.Compress([]byte(`{"Format":5,"GivenUp":1}`))))
	if !asSnapshot {
		must(log.Append(t.Context(), stream, unknown))
		return
	}
	must(0, statelog.Stream{Log: log, Name: stream}.WriteSnapshot(t.Context(), 1, unknown))
	must(0, log.Trim(t.Context(), stream, 2))
}
