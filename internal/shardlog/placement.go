package shardlog

import "slices"

// Members returns the cluster's current members, this one included.
func (l *Log) Members() []Member { return slices.Clone(l.cfg.Members) }

// Holders returns the names of the members that should hold a stream, or nil if
// that is not known yet. During a move, they are its destination. The order is
// the same on all members, and each member comes first about equally often.
// It asks no other member, and the caller must not change the result.
func (l *Log) Holders(stream string) []string {
	i := slices.Index(l.cfg.Streams, stream)
	if i < 0 {
		return nil
	}
	var names []string
	for k := range l.Copies() {
		names = append(names, l.cfg.Members[(i*l.Copies()+k)%len(l.cfg.Members)].Name)
	}
	return names
}
