# mirrors-on-one-path-outrank-each-other

State: fixed.

Suspected by a model that tested the marks, and shown by the model that fixed it.

**How it showed.** Three mirrors ran as containers do with the host's network: one host name, one state folder, and a volume each at one path. After a restart, mirrors with sound files said that they had old disks.

**Cause.** The path's mark was named after the host, the path and the table, so the three shared it. Each refill takes a restore number of its own, and the highest accused the others.

**Fix.** The name has the mirror's number too. A mirror hears its own mark and a lone server's, and a lone server hears all four.

**Test.** `test_mirrors_on_one_path_outrank_each_other`.

**Cost.** None.
