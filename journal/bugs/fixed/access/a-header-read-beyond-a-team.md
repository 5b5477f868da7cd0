# A header let a team read series that lack its label

**How it showed.** The token of the team `{env="prod"}` sent a remote read with `Vouch-Replica-Label: env`. It got series without `env`, of a replica that had `prod` between dots in its name.

**Found by.** An independent test of clients.

**Cause.** A read that names a replica has those matchers replaced by one on the sender. That was done after the team's were added, and replaced them too.

**Fix.** The team's matchers are added again afterwards, so it does not matter who sent the header. No other way out rewrites matchers after they are confined. It costs nothing.

**Test.** `TestNoHeaderLetsATeamReadBeyondItsSelector` in `server/api/promapi`.
