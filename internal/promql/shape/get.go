package shape

// Get returns the value of one of a series' labels, or "". Unlike At, it allocates nothing.
func (l List) Get(i int, name string) string {
	for _, label := range l.common {
		if label.Name == name {
			return label.Value
		}
	}
	return l.shapes[i].Get(name)
}
