# What a new reader misread

> What somebody who knew only Prometheus misread in the documents.

The documents were written by people who knew the system, so we could not tell what they say to somebody who knows only Prometheus.
A reader new to the project read them in the README's order, wrote down what each page meant and answered five questions, and only then checked that against the code; we changed every page that had misled.
Two of the five answers were wrong, and both were about an incident: what an alert does when 5% of the hosts go silent, and what to do after two servers have rebooted.

The other three were right: what a certificate promises, where Grafana and remote write go, and how to move over. `scale.md` and `performance.md` were not read.

| page | what was misread | what changed |
| --- | --- | --- |
| alerts, glossary | That an alert is held whenever missing hosts could explain it. The pages said so, but the code holds it only in a group that is withheld. | Both say so, and `absence.md` opens with what happens when 5% of the hosts go silent. |
| runbook, operating | That `vouch recover --without NAME` ends the wait after a reboot. It changes nothing without `--yes`. Reboots were found only under lost disks. | `operating.md` has a section "After a reboot", with three choices in order. The README lists the wait among its limits. |
| moving, differences, alerts | That rules keep `evaluation_interval`. It is ignored. | All three say so. |
| runbook | That `--max-late` must be raised for an import. It need not. | The runbook and the guide say so. |
| collectors | That after an outage of all servers, a host that has died keeps queries stale for good. It is declared absent. | It says when. |
| absence | That a healthy new host counts as missing after 70 s. Only one that sends once and stops does. | The sentence is rewritten, and `--memory` is among the limits that refuse samples. |
| api | That a request may hold 1 GiB on any server. The shares of `--memory` come first. | It says so, and links to them. |
| access | The admin token's row left out deletion, draining and recovery. | It has them. |
| README | That there must be two gateways or none. It gave no URL for Grafana or remote write. | It has both. |
| guarantees | It said that Vouch had never run under systemd, and `installing.md` said that it had. | They agree. No promise changed. |

About thirty other phrases had to be guessed, such as "its first hour is planned" and "series, with the last two". Most are now whole sentences.

## The two answers, tried

- **5% silent.** With 20 simulated hosts, a rule asked whether the fleet's count of samples had fallen by 3%. One host was killed. The count went from 576 to 552, the answer named the host, and the rule fired within 30 s.
- **Two reboots.** On three servers, a reboot was imitated by killing the process and deleting its count in `/dev/shm`. With the third server up, the cluster settled by itself.
  With the third down, the two waited. Restarting them with `--trust-volume` ended that, and so did `vouch recover --without c --yes`, after which the third rejoined on its old folder. No samples were being sent.

## What is still hard

The table of incidents in `alerts.md`, the rules for a pair of Prometheus servers in `collectors.md`, the limits in `api.md`, and the "how" columns of `guarantees.md`, which assume that one knows the fault suite.
