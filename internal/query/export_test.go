package query

// ScatterFrom sets the cost from which exact queries are scattered over the shards.
func (e *Engine) ScatterFrom(samples int64) { e.scatterCost = samples }
