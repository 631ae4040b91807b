# An earlier disk was deleted because it could not be read

**How it showed.** An independent review put a disk of another cluster in a `former-*` folder, and made the reads of its `identity` and
`catalog` fail at one start. The node deleted the folder, which it otherwise keeps.

**The cause.** A failed read counted as a damaged file, and a disk that says nothing about itself is taken to be from this cluster.

**The fix.** Only a file that was read and found wanting counts as damaged. After any other error the folder is kept, `status` says why, and
the next start looks again.

**The test.** `test_an_earlier_disk_is_not_deleted_because_it_cannot_be_read`, in `tests/disks/test_failing_calls.py`.

**The cost.** Such a folder takes room until the next start, or until an operator removes it.

**Review of the fix.** Another independent review read the change, and found nothing.
