package rosterview

// RevisedAt returns a position after which one of the roster's absentees has had no revision.
func (r *View) RevisedAt(a *Absentee) uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if p := r.byID[a.ID]; p != nil && isPublished(r.published, p) { // Its number may be that of a view from Readmitting.
		return max(r.published[p.Index].revisedAt, r.unlisted)
	}
	return r.unlisted
}
