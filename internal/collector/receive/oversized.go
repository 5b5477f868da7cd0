package receive

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/collector/otlpwire"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// maxOversizedProducers is as many as are named for one push.
const maxOversizedProducers = 1000

// An oversizedError is errTooLarge for a push of which all producers are known.
type oversizedError struct{ producers []string }

func (oversizedError) Error() string { return errTooLarge.Error() }
func (oversizedError) Unwrap() error { return errTooLarge }

// nameOversized has answers name a push that is refused for its size, and which its sender will drop.
// Until the cluster has noted that, the sender is told to try again.
func (r *receiver) nameOversized(ctx context.Context, producers []string) error {
	t, err := r.teamOf(ctx)
	if err != nil {
		return err
	}
	if grant := access.GrantOf(ctx); t == nil && !grant.Has(access.Write) {
		producers = slices.DeleteFunc(producers, func(p string) bool { return grant.MayWrite(p) != nil })
		if len(producers) == 0 {
			producers = []string{grant.Producer}
		}
	} else if len(producers) == 0 {
		producers = []string{batch.UnreadPush}
	}
	var encoded [][]byte
	for _, producer := range producers {
		b := batch.Batch{Producer: producer, Kind: batch.Push, Oversized: true}
		if t != nil {
			b.Team = t.Selector
		}
		encoded = append(encoded, b.AppendTo(nil))
	}
	verdicts, err := r.cluster.Send(ctx, encoded)
	undecided := func(v batch.Verdict) bool { return v.Outcome != batch.Saved && v.Outcome != batch.Invalid }
	if err != nil || slices.ContainsFunc(verdicts, undecided) {
		return fmt.Errorf("%v. The cluster has yet to note that", errTooLarge)
	}
	return errTooLarge
}

// tooLargeExport reads only the resources of an OTLP export in protobuf, to learn whose samples are refused.
func (p *push) tooLargeExport(wire []byte) error {
	const first = 1<<3 | codec.Nested // the resources' metrics in a request, and the resource in those
	var producers []string
	request := codec.Message{Rest: wire}
	for resources := 0; request.Next(); resources++ {
		var instance string
		for m := (codec.Message{Rest: request.Bytes}); request.Tag == first && m.Next(); {
			if m.Tag == first {
				instance = instanceOf(m.Bytes)
				break
			}
		}
		if instance == "" || resources == maxOversizedProducers {
			return errTooLarge // Its points may name any producer.
		}
		if !slices.Contains(producers, instance) {
			producers = append(producers, instance)
		}
	}
	if request.Err != nil || p.label != model.InstanceLabel {
		return errTooLarge
	}
	return oversizedError{producers}
}

func instanceOf(resource []byte) string {
	if len(resource) > 64<<10 {
		return ""
	}
	alone := appendField(nil, 1, appendField(nil, 1, resource))
	metrics, err := otlpwire.UnmarshalProto(alone, func(int) {})
	if err != nil {
		return ""
	}
	if id, ok := metrics.ResourceMetrics().At(0).Resource().Attributes().Get(instanceAttribute); ok {
		return id.AsString()
	}
	return ""
}
