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

// PiecesRead counts the pieces that shards have evaluated for their complete producers, for an answer and its further readings.
func (a *Answer) PiecesRead() (n int) {
	for range a.asked.complete.Range {
		n++
	}
	return n
}
