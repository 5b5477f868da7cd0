# Any 400 counted as a delivery, so one server with a wrong scheme muted every page

**How it showed.** Alertmanager had TLS, and the notifying server still had `http://`. Nobody was paged, though two other servers could have delivered, and `vouch status` said nothing.

**Found by.** A tester of the clients and connectors.

**Cause.** Alertmanager answers 400 if some alert is invalid, and takes the rest, so a 400 was no failure. But a port that wants TLS answers 400 too, and so do proxies. A redirect had the same effect: the client follows a 301, 302 or 303 with a GET, which Alertmanager answers with 200.

**Fix.** A 400 is a failure unless its body is a JSON string, as Alertmanager's is just when it has taken the valid alerts. That also catches a proxy that refuses only some posts. After such a 400 the server posts an empty list, and the delivery has failed unless that is taken. A post that a redirect has turned into a GET has failed too. The next server then notifies, and `vouch status` warns.

**Test.** `TestOnlyAnAlertmanagersAnswerCountsAsADelivery` in `internal/ruler`.

**Cost.** One more small request after each such 400. Behind a proxy that replaces the bodies of errors, an invalid alert makes a delivery count as failed, so the alerts are sent again.
