package cluster

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"

	"vouch/internal/wire/access"
)

// credentialsFolder is outside every process's own, which may be emptied.
const credentialsFolder = "credentials"

// holder names a host's credential as tools/fleet names its producer.
func holder(role, name string) access.Holder {
	switch role {
	case Server:
		return access.ForServer(name, "127.0.0.1", "localhost")
	case Gateway:
		return access.ForGateway(name, "127.0.0.1", "localhost")
	}
	return access.ForHost(name)
}

// IsSecure reports whether dir holds a cluster that has been run with credentials.
func IsSecure(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, credentialsFolder))
	return err == nil
}

// FolderOf is where a holder's credentials are, or "" if the cluster is not secure.
func (m Manifest) FolderOf(h access.Holder) string {
	if m.Credentials == "" {
		return ""
	}
	return filepath.Join(m.Credentials, h.Folder)
}

// secure makes the credentials that are missing, and returns a client for asking who is ready.
func (m Manifest) secure() (*http.Client, error) {
	if m.Credentials == "" {
		return http.DefaultClient, nil
	}
	var holders []access.Holder
	for _, p := range m.Processes {
		holders = append(holders, holder(p.Role, p.Name))
	}
	if _, err := access.Issue(m.Credentials, holders...); err != nil {
		return nil, err
	}
	reader, err := access.Load(m.FolderOf(access.ForRole(access.Read)))
	if err != nil {
		return nil, err
	}
	settings := &tls.Config{RootCAs: reader.WithMembers().RootCAs} // Gateways are asked too.
	return &http.Client{Transport: &http.Transport{TLSClientConfig: settings, DisableKeepAlives: true}}, nil
}
