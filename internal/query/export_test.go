package query

// ScatterFrom sets the cost from which exact queries are scattered over the shards.
func (e *Engine) ScatterFrom(samples int64) { e.scatterCost = samples }

// HoldFirstLoads takes every turn that they have.
func (e *Engine) HoldFirstLoads() (release func()) {
	for range cap(e.firstLoads) {
		e.firstLoads <- struct{}{}
	}
	return func() {
		for range cap(e.firstLoads) {
			<-e.firstLoads
		}
	}
}
