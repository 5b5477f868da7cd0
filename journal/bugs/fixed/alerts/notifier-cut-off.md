# If the first server could not reach Alertmanager, nobody paged

**How it showed.** A firewall cut one server off from Alertmanager. Nothing arrived, though the other two could have sent it, and `vouch status` was content.

**Found by.** The outside review of 0.2.

**Cause.** The first live server by name notified, whatever became of its notifications.

**Fix.** A heartbeat says whether its server is mute: some Alertmanager has failed its last post, it has none, or it does not know the time. A server notifies if all the live ones before it are mute. Those keep trying, so nothing is lost beside a server of the last version, which ignores the field. `vouch status` warns of each.

**Test.** `TestTheFirstServerThatCanNotifyDoes` and `TestAServerThatCannotNotifySaysSoUntilItCan` in `internal/ruler`.

**Cost.** While an Alertmanager is down for everybody, all servers send every notification, also to the other Alertmanagers.
