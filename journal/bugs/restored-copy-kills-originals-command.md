# restored-copy-kills-originals-command

State: open.

**Who found it.** A model that tested the latest fixes. It came with the fix of [restore-of-servers-file-spares-command](restore-of-servers-file-spares-command.md).

**How it showed.** A lone server was stopped while a `fablock run` held a lock through it. Its file was copied, and the copy was restored, which spared the command. A second restore or a format of the copy then waited 5 s and killed it. A copy that `backup` had made did not.

**Cause.** From reading the code: a restore leaves the occupants' lines, unswept, so the restored copy still names the original's jobs, and now counts as an original itself. Only a keeper's answer spares its job, and one whose server is down cannot answer.

**Fix.** None has been tried. The restore of a copy could clear the occupants that it has spared, but a file that was wrongly taken for a copy would then forget its own jobs.
The earlier fix stays, because two commands that overlap are worse than one that is killed.

**Test.** `test_restored_copy_kills_originals_command` is an expected failure.
