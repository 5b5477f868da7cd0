package alert

import "slices"

// maxVersions is how many versions of the rule files are recognized.
const maxVersions = 1024

// A Disk says which version of the rule files a server has found on its disk.
type Disk struct {
	Server  string
	Version uint64 // a digest of the files' names and contents
}

// NoFiles is the version of a server that reads no rule files, such as one that has joined.
const NoFiles = 0

// HasNoFiles reports whether a server has said that it reads no rule files.
func (l *Ledger) HasNoFiles(server string) bool {
	version, noted := l.Disks[server]
	return noted && version == NoFiles
}

func (l *Ledger) noteDisk(d Disk) {
	if !slices.Contains(l.Versions, d.Version) {
		l.Versions = append(slices.Clone(l.Versions[max(0, len(l.Versions)-maxVersions+1):]), d.Version)
	}
	disks := map[string]uint64{d.Server: d.Version}
	for server, version := range l.Disks {
		if server != d.Server && slices.Contains(l.Versions, version) {
			disks[server] = version
		}
	}
	l.Disks = disks
}
