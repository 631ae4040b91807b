# The lesser limits of security

[security.md](../docs/security.md) admits each of these. They were tried on one secure node, and all are left.

| limit | what was seen | why it stays |
| --- | --- | --- |
| TLS handshakes have no limit on their rate. | Eight clients made 1,400 connections in 8 s, and another's slowest query took 0.18 s. No real flood was tried. | A limit would also turn away a fleet that reconnects. |
| Behind a proxy, failed logins lock out others. | After 101 wrong names, a right password got `28000`. It worked 2 s later, and open connections went on. | Letting a right password through would answer every guess. |
| Another local account can take the name of a mark. | [It was tried before.](bugs/security/local-accounts-could-forge-marks.md) | That account can take the ports too. |
| Loopback needs no password at first. | Every test without `secure` relies on it. | Setting one ends it. |
| Disks and backups are not encrypted. | A stored text can be found in both. Their folders had the modes 700 and 750. | It would be a new feature. |
| A restore brings back a dropped user's token. | It worked again in its own cluster, as did the password. A new cluster refused it. | It opens no more than that password, and the restore names the user. |
