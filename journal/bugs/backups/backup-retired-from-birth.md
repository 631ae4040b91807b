# Backups were confirmed and never existed

An independent test of the operator's tools found it. Once a cluster's last backup was given up beside another cluster's, the next was numbered after that other's, which was below its own retired one. So it counted as retired. A number now passes every retired one. `test_a_backup_exists_although_the_clusters_last_was_given_up_beside_anothers` shows it.
