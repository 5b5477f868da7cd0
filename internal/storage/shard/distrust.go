package shard

// Distrust settles a feeds.Dispute, as the current record. The shard computes the producer's steps itself, past ones too.
func (s *Shard) Distrust(producer string) {
	if p := s.roster.Disbelieve(producer); p != nil {
		s.summaries.Distrust(p, s.roster.Position())
	}
}
