# The times of the build and of CI

All on 32 cores, one run each.

| | 9b22ba1 | after | host |
| --- | --- | --- | --- |
| a cold `cargo build --release` | 600 s | 349 s | ran nothing else |
| `.ci/run` in a fresh clone | 1,566 s | 981 s, with the libraries of an earlier run | quiet before; after, a load of about 100 from other work |
| of that, the build of all tests | 841 s with the libraries, timed apart | 251 s without them | |
| the Rust tests and the process tests | | 453 s | |
| the tests of peak memory; the fault runs | | 65 s; 114 s | |

The aim was 15 minutes, and this run missed it by 81 s. Without the libraries of an earlier run, CI takes some six minutes more, most of them
DataFusion's own type checking on one core.

## What changed

- [Futures are boxed by hand, and `query` is split](splitting-query.md). That is all of the gain in the release build.
- CI keeps the compiled libraries outside its clone. Our own crates are cleaned first, so that no file's time can pass off an old build as new.
- Process tests run 24 at a time, and beside the Rust tests, where they ran ten at a time and after them. As a trial, the whole suite ran at a load of 200.
  One test of 1,647 failed because of that, by a time-out. It is among those that assert peak memory, which run afterwards.
- Tests and fault runs take their ports from one pool, which waits when it is empty.

## What was dropped, or missed

- **`cargo hakari`** makes every crate depend on the union of all features, so the smallest crate waits for the largest library. Naming the program
  beside the crate (`cargo xtask unit`) resolves the workspace's features without that.
- **Longest tests first** was not built. The longest takes a quarter of the run, and idle workers steal from the others.
- **A checkout's build is not under 4 GB.** The program alone takes 1.9 GB, its incremental state 2.1 GB and the lints 0.7 GB. With all tests, the
  incremental state reaches 5 GB. `CARGO_INCREMENTAL=0` saves that, and checkouts can share the libraries' files by hard links.
