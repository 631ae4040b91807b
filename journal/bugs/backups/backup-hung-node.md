# A backup waited for one node whose disk hung

An independent test of the operator's tools found it. Only a restore's downloads were watched for stalls, and a restore asked no failed node again while it waited. All a job's calls now go through `ask_all` or `ask_any`. A transfer that seems stalled runs on beside its stand-in, since it may only be slow. The first two tests in `backups/test_backups_under_faults.py` show it.
