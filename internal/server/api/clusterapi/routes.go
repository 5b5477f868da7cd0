package clusterapi

import (
	"vouch/internal/log/shardlog"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/storage/store"
)

// Terms are what a server tells those that join.
type Terms struct {
	Flags   []string // the tuning that they take over
	Founder bool     // this server did not join
}

type handler struct {
	*dispatch.Dispatcher
	Terms
	founding *shardlog.Founding
	consent  func(format int) error
}

// Register adds the package's routes.
func Register(mux dispatch.Routes, d *dispatch.Dispatcher, terms Terms, founding *shardlog.Founding, consent func(format int) error) {
	a := &handler{Dispatcher: d, Terms: terms, founding: founding, consent: consent}
	mux.Handle("GET /api/v1/status/cluster", call.Handle(a.status))
	mux.Handle("GET /api/v1/status/servers", call.Handle(a.serverStatuses))
	mux.Handle("POST /api/v1/servers/{name}/drain", a.OnceEvenIfHalted(a.drain))
	mux.Handle("DELETE /api/v1/servers/{name}", a.OnceEvenIfHalted(a.remove))
	mux.Handle("POST /api/v1/init", call.Handle(a.found))
	mux.Handle("POST /api/v1/recover", call.Handle(a.recover))
	mux.Handle("POST /api/v1/upgrade/finalize", a.OnceEvenIfHalted(a.finalize))
	mux.Handle("POST /api/v1/halt", a.OnceEvenIfHalted(a.changeHalt((*store.Store).Halt)))
	mux.Handle("POST /api/v1/resume", a.OnceEvenIfHalted(a.changeHalt((*store.Store).Resume)))
	mux.Handle("POST /api/v1/admin/days/{date}/give-up", call.Handle(a.giveUp))
	mux.Handle(BackupRoute, call.Handle(a.backup))
	mux.Handle("GET "+JoinPath, call.Handle(a.joinTerms))
	mux.Handle("POST "+JoinPath, a.OnceEvenIfHalted(a.join))
	mux.Handle("GET /-/healthy", call.Handle(healthy))
	mux.Handle("GET /-/ready", call.Handle(a.ready))
}
