# Why the release has no link-time optimisation

The whole fleet's profile is flat, and crosses many crates, so inlining across them seemed likely to save a tenth. It saved nothing that could be measured.

ea986d5 was built both ways, and ran in turns on a 32-core host with nothing else of ours, with 8 GiB a node and
`--profile wide --panels varied --seed 77031 --history 5m --warmup 110s --duration 30s --timeout 5s`. Other tenants held up the first run. No checked answer was wrong.

| | Cargo's default | thin LTO |
| --- | --- | --- |
| build, s | 391 | 488 |
| panels for each CPU-second | 42.0, 40.4, 40.8 | 41.6, 39.7, 39.1 |
| panels missed | 3.7%, 2.5%, 5.1% | 1.9%, 8.0%, 5.5% |
| loading the history, ns of CPU a row | 535, 441, 474 | 441, 446, 458 |

Fat LTO and profile-guided optimisation were not tried.
