# A failure's kind told collectors to drop good points

**Found by** an independent test of collectors, with real Prometheus and Telegraf.

**How it showed.** While slow `COPY`s held the memory for loads, a write got 429. Prometheus dropped 500 samples, and Telegraf's `influxdb` output 10 points of 76. A lock's time-out, a deadlock or a race between two widenings gave 400, for every table's lines.

**Cause.** One table turned an error's kind into a status for five protocols, and its default was 400. It had been checked only against `influxdb_v2`.

**Fix.** Where a request failed now decides, and not the kind. The session returns `Unsaved::Failed` for whatever `?` passes on, and that is always 503. Only errors of the login, the parameters, the body or the request's size can be final, by a list in `http/rejection.rs`. Failures that last for 30 s are listed in `system.problems`. [The design](../../collectors.md) has the senders' rules.

**With real senders,** on one node of 512 MiB. Prometheus 2.34 and the two output plugins of Telegraf 1.34 went through a restart and the limit on series, and in a second run through 60 idle `COPY`s.
The plugins were driven by a small program that keeps a batch as the agent does. Every point was stored once: 62,500 and 40,000 samples, and 202,500 and 115,500 lines. Only Prometheus' 20 new series at the limit were refused.

**Test.** `no_kind_of_failure_makes_a_collector_drop_its_points` in the gateway, `no_failure_at_any_step_loses_a_good_point_or_has_it_saved_twice` in the session, and tests/clients/test_collector_failures.py.
