# `X-Scope-OrgID` names a team

> Current. The header of Mimir's clients is honoured or refused, on every port.

An outside trial of moving from Mimir named a team in that header, and got all teams' 42 for its own 10, in a clean answer. A proxy that keeps tenants apart in that way showed everybody everything.

The port's guard decides, since every route of every port has told it which role it needs. A route that takes a team's token honours the header, one that anybody may use has no data, and any other refuses it. So a new route cannot forget.

| for a push | for | against |
| --- | --- | --- |
| Refuse the header | Simplest. | Users would have to undo it later. |
| Add the team's labels | It is what Mimir's users mean. | A selector may allow several values, and it changes which series a sender writes. Not built. |
| **Treat it as the team's write token** | It only narrows, with code that is tested. | Series without the team's labels are refused, with a text that names them. |

What cannot be honoured at all is a 503, since Prometheus drops its samples at a 4xx. `a|b` is refused.
