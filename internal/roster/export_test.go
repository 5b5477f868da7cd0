package roster

import "github.com/prometheus/prometheus/model/labels"

func (r *Roster) Under(p Pressure) bool { return r.under(p) }

func (p *Producer) OpenRefusals() []*Absence { return p.openRefusals() }

// SeriesTimes yields each published series, with the times of its first and last samples.
func (p *Producer) SeriesTimes(yield func(labels.Labels, [2]int64) bool) {
	for i, c := range p.columns.all {
		if !yield(p.name(int32(i)), [2]int64{c.first, c.last}) {
			return
		}
	}
}
