package meter

import "context"

// A Peak pays for a buffer that is used again and again, by the most that it has held. It is not safe for concurrent use.
type Peak struct {
	meter *Meter
	held  int64
}

// Reach charges the context's meter, unless as much has been paid for. It asks for an eighth more, so that steady growth is charged seldom.
func (p *Peak) Reach(ctx context.Context, bytes int64) error {
	if bytes <= p.held {
		return nil
	} else if p.meter == nil {
		p.meter = Of(ctx)
	}
	bytes += bytes / 8
	err := p.meter.Charge(ctx, Cost{Bytes: bytes - p.held})
	if err == nil {
		p.held = bytes
	}
	return err
}

// Release refunds it all.
func (p *Peak) Release() {
	if p.held > 0 {
		p.meter.Refund(p.held)
	}
	*p = Peak{}
}
