package batch

// Join returns the samples of all the parts, which must have their series lists, with each series once.
// A series' samples and notes keep the parts' order.
func Join(parts ...*Samples) (joined Samples) {
	type piece struct {
		part     *Samples
		from, to int
	}
	var pieces [][]piece // by series
	index := map[string]int{}
	for _, part := range parts {
		rest := part.SeriesList
		places := make([]uint32, len(part.Ends))
		for i := range part.Ends {
			name := rest[:rest.offset(1)]
			rest = rest[len(name):]
			series, known := index[string(name)]
			if !known {
				series = len(pieces)
				index[string(name)] = len(pieces)
				pieces = append(pieces, nil)
				joined.SeriesList = append(joined.SeriesList, name...)
			}
			from, to := part.Bounds(i)
			pieces[series] = append(pieces[series], piece{part, from, to})
			places[i] = uint32(series)
		}
		for _, n := range part.Notes {
			n.Series = places[n.Series]
			joined.Notes = append(joined.Notes, n)
		}
	}
	for _, series := range pieces {
		for _, p := range series {
			for i := p.from; i < p.to; i++ {
				if p.part.Histograms == nil {
					joined.Append(p.part.Times[i], p.part.Floats[i], nil)
				} else {
					joined.Append(p.part.Times[i], p.part.Floats[i], p.part.Histograms[i])
				}
			}
		}
		joined.Ends = append(joined.Ends, uint32(len(joined.Times)))
	}
	joined.Digest = joined.SeriesList.Digest()
	return joined
}
