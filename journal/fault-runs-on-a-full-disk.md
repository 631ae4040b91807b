# The upgrade's fault run needs a twentieth of its disk free

**The problem.** CI's fault runs failed once, after their usual 101 s, and did not say why. They were then run over thirty times, as one set.

**What showed.** In five sets in a row, other programs had left less than `keep_free` on the disk. Each time the upgrade's run ended in `UndocumentedError`: a pinned read got `72000`, since an expired window had been purged from the trash.
The run with the same tables on this release alone never got that error. A node of 0.2.0 purges its trash whoever has filled the disk, and this release only for its own files.

**Was it CI's failure?** Probably: that disk had 9.3 GB free just afterwards, and wanted 12.6. Two rarer failures would have looked the same, and are mended: [a killed start](bugs/recovery/killed-start-counted-as-a-reboot.md), and [a fault that struck too early](bugs/tests/next-fault-struck-a-protected-call.md).

**What was done.** Room was made. The checker still allows no such refusal.
