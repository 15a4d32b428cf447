# new-host-name-forgets-set-aside-folder

State: partly fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** Containers had one lasting state folder, and a new host name each. A folder that had been set aside and put back was used with no notice, and so was the disk that a server had been moved from. Epochs and positions repeated.

**Cause.** [The path's mark](set-aside-folder-lowers-epochs.md) was filed under the host's name, to keep apart the machines and mirrors that share a home.

**Fix.** A state folder in memory or on ext4, XFS, btrfs or overlayfs belongs to one machine, so there the marks of peers and lone servers leave the name out. Marks that have it are still heard.

**Test.** `test_new_host_name_forgets_set_aside_folder`.

**Cost.** One more mark to read at each join. Two containers that share a state folder, and have copies of one table at one path, now [accuse each other](containers-restore-shuts-out-original.md) under any host names.

**What is left.** Mirrors, and state folders on other file systems, still go by the host's name. There it is all that tells a second machine from a new container. The test's case with a state folder on ramfs is an expected failure. No test shows it for mirrors.

**Why no fix is whole.** Take two histories with one shared state folder. In the first, machine A restores its copy at some path, and machine B then opens its own older copy at the same path, which must go on. In the second, B is a new container that has been given A's set-aside folder, which must be refused. B finds the same marks, the same file, and a host name and boot id that no mark has seen. So any rule gives both the same answer.

Filing the marks under the boot id too would catch a new container on the same kernel. It was not built: it adds a mark for every boot that is never cleared away, and it misses a container that is started on another node, which is the usual reason for a shared folder.
