# A header lets a team read series that lack its label (open)

**How it showed.** The token of the team `{env="prod"}` sent a remote read with `Vouch-Replica-Label: env`. It got series without `env`, of a replica that had `prod` between dots in its name. That reaches no other team's series, and does not pass a gateway.

**Found by.** An independent test of clients.

**Cause.** A server believes the header from any client, and applies it to the team's own matchers too.

**Fix.** None has been tried.

**Test.** `TestNoHeaderLetsATeamReadBeyondItsSelector` in `internal/server/api/promapi` is expected to fail.
