# A process could crash when a thread with a large stack ended while it was being detached

**How it showed.** The engine's tests died of a segmentation fault once in several hundred runs on a very busy machine. The kernel's log put it inside glibc's `pthread_detach`. No node was seen to crash so.

**The cause.** Dropping a thread's handle detaches it. glibc marks the thread as detached, and then reads one more field, which lies in the thread's stack. A thread that ends in between frees
that stack, and a large one is unmapped at once. Two places dropped the handles of such threads. An engine that is dropped, which only tests do, told its runtimes to stop and
detached their threads just as they ended. That is the likely one here. A node also detaches the short thread that builds each template.

**The fix.** The thread of a template waits until it has been detached (`spawn_detached` in `query/src/bulk.rs`). An engine's runtimes are dropped on such a thread, which joins theirs. It cost one wake-up for each new template.

**The test.** `no_thread_ends_while_it_is_being_detached` in `crates/query/tests/engine/threads.rs` preloads a library that widens that moment to 50 ms.

**Review.** An independent review read this fix, and ran nothing. The handle is dropped before the sender that the thread waits for, so the thread cannot end first. If no thread can be started, a runtime is leaked, and not dropped
inside a task. The other threads with large stacks belong to the runtimes of a node or a worker. It found no fault.
