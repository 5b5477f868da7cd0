package whatif

// PiecesRead counts the pieces that shards have evaluated for their complete producers, for an answer and its further readings.
func (a *Answer) PiecesRead() (n int) {
	for range a.complete.Range {
		n++
	}
	return n
}

// ForgetExchanges drops those that queries share.
func (e *Engine) ForgetExchanges() { e.shares.sweep(e.queries.Now() + 2*sharesLife) }
