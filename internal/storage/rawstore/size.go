package rawstore

// Size is that of the files of samples.
func (db *DB) Size() (bytes int64) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	for _, s := range db.segments {
		bytes += s.Size
	}
	return bytes
}
