package rosterview

// RevisedAt returns a position after which one of the roster's absentees has had no revision.
func (r *View) RevisedAt(a *Absentee) uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return max(r.published[a.producer].revisedAt, r.unlisted)
}
