package shard

// Distrust settles a tables.Dispute, as the current record. The shard computes the producer's steps itself, past ones too.
func (s *Shard) Distrust(producer string) {
	if p := s.roster.Disbelieve(producer); p != nil {
		s.tables.Distrust(p, s.roster.Position())
	}
}
