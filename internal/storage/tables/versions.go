package tables

// versionLife is how long replaced steps stay readable, in milliseconds. A query's cut is older than the newest round when its read arrives.
const versionLife = 10_000

// A version is steps that have lost their place to those of a later position.
type version struct {
	extents []extent
	until   uint64 // that position
}

// versionQueue has an entry for each version of any table, the oldest first.
type versionQueue struct {
	entries []versionEntry
	bytes   int64
}

type versionEntry struct {
	table        *table
	clock, bytes int64
}

// overwrite stores an extent among others. At each step the later position wins, so extents may come in any order. The caller holds the lock.
func (t *Tables) overwrite(tb *table, r extent) {
	lost := version{appendWithin(nil, overlapping(tb.extents, r.Grid.Start, r.Grid.End), r.Grid.Start, r.Grid.End), r.position}
	extents := replace(tb.extents, r)
	for i, old := range lost.extents {
		if old.position > r.position {
			extents = replace(extents, old)
			lost.extents[i] = extent{r.Within(old.Grid.Start, old.Grid.End), r.position}
			lost.until = max(lost.until, old.position)
		}
	}
	t.setExtents(tb, extents)
	if len(lost.extents) == 0 {
		return
	}
	entry := versionEntry{tb, t.clock(), sizeOf(lost.extents)}
	tb.versions = append(tb.versions, lost)
	t.versions.entries = append(t.versions.entries, entry)
	t.versions.bytes += entry.bytes
	t.expireVersions(entry.clock)
}

// expireVersions also keeps them within an eighth of the shard's budget. The caller holds the lock.
func (t *Tables) expireVersions(clock int64) {
	q := &t.versions
	for len(q.entries) > 0 && (q.entries[0].clock < clock-versionLife || q.bytes > t.budget.ShardBytes/8) {
		tb := q.entries[0].table
		tb.versions = append([]version(nil), tb.versions[1:]...) // Readers hold the old list.
		q.bytes -= q.entries[0].bytes
		q.entries[0] = versionEntry{}
		q.entries = q.entries[1:]
	}
}

// meetFrom adds to sound what some other extents have of the needs, and returns what is still needed.
func (s *validator) meetFrom(extents, sound []extent, needs []need) (_ []extent, left []need, err error) {
	for _, n := range needs {
		if len(overlapping(extents, n.grid.Start, n.grid.End)) == 0 {
			left = append(left, n)
			continue
		}
		var unmet []need
		if sound, unmet, err = s.sort(n.table, extents, n.grid.Start, n.grid.End, sound, nil); err != nil {
			return sound, nil, err
		}
		for _, part := range unmet {
			n.grid = part.grid
			left = append(left, n)
		}
	}
	return sound, left, nil
}
