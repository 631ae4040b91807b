# A failure's kind told collectors to drop good points

**Found by** an independent test of collectors, with real Prometheus and Telegraf.

**How it showed.** While slow `COPY`s held the memory for loads, a write got 429. Prometheus dropped 500 samples, and Telegraf's `influxdb` output 10 points of 76. A lock's time-out, a deadlock or a race between two widenings gave 400, for every table's lines.

**Cause.** One table turned an error's kind into a status for five protocols, and its default was 400. It had been checked only against `influxdb_v2`.

**Fix.** Where a request failed now decides, and not the kind. The session returns `Unsaved::Failed` for whatever `?` passes on, and that is always 503. Only errors of the login, the parameters, the body or the request's size can be final, by a list in `http/rejection.rs`. Failures that last for 30 s are listed in `system.problems`. [The design](../../collectors.md) has the senders' rules.

**Test.** `no_kind_of_failure_makes_a_collector_drop_its_points` in the gateway, `no_failure_at_any_step_loses_a_good_point_or_has_it_saved_twice` in the session, and tests/clients/test_collector_failures.py.
