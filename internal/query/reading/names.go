package reading

// names are those by which a page's link asks for the reading of its rule.
var names = map[Kind]string{Gone: "gone", Saved: "saved"}

// Name returns "" for a kind that no client may ask for.
func (k Kind) Name() string { return names[k] }

// Named returns the kind with a name, or None.
func Named(name string) Kind {
	for kind, its := range names {
		if its == name {
			return kind
		}
	}
	return None
}
